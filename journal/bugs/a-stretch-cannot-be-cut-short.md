# If very short supersteps suddenly grew long, a release cost a rollback

**How it showed.** In the simulator, supersteps with no reductions went from 2 ms to 40 s, just before a node was asked back. It went on time, but by [the last resort](a-release-needed-supersteps.md).

**Cause.** While supersteps take under 30 ms, nodes are told of four at once, and each tile runs ahead as far as it can. No boundary then came until all four had ended, here after 160 s.

**Fix.** The coordinator [cuts a stretch short](../stretches.md) once it has outlasted its time, or when something waits for a boundary.

**Test.** `Stretches.AShrinkInOneThatHasGrownLongNeedsNoRollback`, and the others in that file.
