# The probe refused a correct program by chance

**How it showed.** The whole suite found it. One build of `lottery` was refused in a third of its runs, as "what the loop gives on a probe tile differs between the thread of main() and those of a node". Two other builds never were, nor was that one with fixed addresses.

**Cause.** A probe tile has no neighbours, so some of its cells are never written. `M_PERTURB` was to make those zero. But malloc does not clear a block that it hands out through its thread's cache, and which blocks come that way depends on the heap's past.
We first suspected a crash on the new thread, and then the length of the program's path. With that cache off, 0 runs of 24 were refused, against 5. With aligned blocks cleared by a preloaded library, 0 of 72 were, against 41.

**Fix.** In the probe's process the pool of buffers clears the blocks that it gets from malloc.

**Test.** `SmallBlocks.AreClearedIfAsked`. No later build has shown the refusal, with the fix or without, so only the preloaded library has been tried on the failing one.
