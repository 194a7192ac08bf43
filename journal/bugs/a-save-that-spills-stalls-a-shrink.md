# In a shrink, a save that spills stalls a superstep for as long as the disk takes

**How it showed.** Eight nodes shrank to two, each with memory for 2.2 times its new share, and a slow local disk. One superstep took 26 s, where 4 s is normal, with no warning.

**Cause.** The save that ends a drain copies every tile in one superstep. A tile that finds no room for its copy is not computed until that, or an older one, has been written to the disk.

**Still open.** In commit `4afae933` a new owner without room fetched its copy from the leaver in the background, and the stall went. It was undone with [the bound on transfers](moving-bytes-stalls-supersteps.md), which it was part of.
The cost is time alone. It does not happen if the survivors have memory for about 2.5 times their new share, or a disk much faster than their link.

**Test.** `test_no_superstep_waits_for_a_save_to_spill`, in `tests/known/test_stalls.py`, which is expected to fail.
