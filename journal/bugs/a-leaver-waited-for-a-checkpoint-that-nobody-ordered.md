# A leaver waited for a checkpoint that nobody had ordered

Found by the simulator, in one of 100,000 [fresh seeds](../fresh-seeds.md): 1000701423.

**How it showed.** A leaver had left the tree when a loss brought the job down to one node. The job computed on for 95 s, with a sound disk, and the leaver missed its deadline.

**Cause.** Such a leaver stays until the last reported save is on two nodes or on disk. The checkpoint that frees it was ordered only while the kept cut was being repaired. On one node, a later cut soon takes the repair's place.

**Fix.** The checkpoint is also ordered on the very condition on which the leaver waits: the job is exposed, and its reported save is not on disk.

**Test.** `sim_fresh_1000701423`, which fails without the fix.
