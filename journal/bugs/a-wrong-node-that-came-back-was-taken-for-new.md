# A wrong node that had worked before was taken for a newcomer, and the job finished wrong

**How it showed.** In the simulator, in one of 3,000 runs with a wrong node. It spoilt a save and died. It came back, was caught just after it had been given tiles again, and was put out. The job went on from the spoilt save.

**Cause.** A node that is found wrong puts the answer in doubt if an earlier process of that name has worked. That was asked only of nodes with no tiles, since one with tiles is on the list of workers anyway.

**Fix.** For a node with tiles, the job looks among those that have left. It remembers only the latest departures, so an older life can still be missed, [like any wrong node that died unaudited](wrong-node-that-no-audit-meets.md).

**Test.** Seed 32002409 in `tests/sim/regressions-other-mixes.txt`.
