# A node whose link is slow can be put out as if that had failed

**How it showed.** The simulator found it, once a fifth of its machines were given links of 15 to 60% of the rate (`--deep-drains --slow-links`). In 4 of 2,000 rough seeds and 1 of 600 storms, such a node was put out, though nothing was wrong with it. No answer was wrong, and no save was lost.

**Cause.** Traced only so far: in seed 261 resizes are aborted as a newcomer's link "fails", and a node is put out within a minute. The four rough seeds fail in the same way with [the help for slow survivors](../a-survivor-falls-behind.md) switched off.

**Still open.** No remedy has been tried.

**Test.** Seed 261, in `tests/sim/known-failures.txt`.
