# A sick node with the last copy ran out of time in a wait for another node

**How it showed.** In the simulator, a recovery waited 120 s for a node that had lost its power. The moment that wait ended, a sick node was put out with the only copies of some tiles, though the disk would have taken them.

**Cause.** Such a node is kept for at most 120 s in which the job cannot run, in case it is what holds the job up. The wait for the other node was counted in that.

**Fix.** Its time starts afresh for as long as any member is silent.

**Test.** Seed 12304241 in `tests/sim/regressions-other-mixes.txt`.
