# With no idle core, a stall budget of a second or less is overshot

**How it showed.** A node of one core, with supersteps of 8 s and a `--stall-budget` of 0.3 s, was granted three more. One superstep took 0.55 s longer than at rest.

**Cause.** [Transfers are bounded](moving-bytes-stalls-supersteps.md), but a resize has costs that cannot be put off. It hands out kernels one at a time, which took 0.11 s of each superstep there. It hashes the tiles
that shadows follow, at about 0.1 s a GB for each core. And the save that ends a drain copies all of a survivor's tiles within one superstep.

**Still open.** Giving transfers less was tried, and mostly made the grow longer. These costs are well within the default of 2 s at the sizes that we have run, but they grow with the memory for each core.
The cost is time alone. A core more than `--threads` on each node should lessen it.

**Test.** `test_a_grow_leaves_the_kernels_their_core`, in `tests/known/test_stalls.py`, which is expected to fail.
