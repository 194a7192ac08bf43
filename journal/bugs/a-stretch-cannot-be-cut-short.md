# If very short supersteps suddenly grow long, a release costs a rollback

**How it showed.** In the simulator, supersteps with no reductions went from 2 ms to 40 s, just before a node was asked back. It went on time, but by [the last resort](a-release-needed-supersteps.md).

**Cause.** While supersteps take under 30 ms, nodes are told of four at once, and each tile runs ahead as far as it can. No boundary then comes until all four have ended, here after 160 s.

**Still open.** To stop sooner, all nodes would have to agree on how far any tile has come, which is a new round of messages for a rare case. That was not built.
The deadline is kept and nothing saved is lost. The work since the last save is done again.

**Test.** `OpenBugs.AShrinkInAStretchThatHasGrownLongNeedsNoRollback`, which is expected to fail.
