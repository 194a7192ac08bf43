# In the simulator, a very slow link was taken for one that loses tiles

**How it showed.** In one of 1,500 simulated jobs of two nodes, a tile needed over 20 s to cross. Three saves in a row ran out of patience, and a healthy node was evicted.

**Cause.** A save fails if no bytes arrive for a while, and a link on which saves keep failing costs one of its ends. The simulator sends a tile as one piece, so no bytes arrive until all have.
Real nodes send small pieces, and this has not been seen with them.

**Fix.** A carrier can say whose bytes are crossing, and the simulator's does. That counts as progress, and as proof that the link works. The eviction is gone.

**Test.** Seed 1339 in `tests/sim/regressions-other-mixes.txt`, and seed 2357 of `sim`.
