# A damaged copy let a leaver go early

**How it showed.** Found by the simulator, in seed 800001122. A leaver with time left was released while a tile of the save had one copy, and the job reported itself `exposed`. A newer checkpoint existed, so nothing was lost.

**Cause.** A job that ends on one node has only the disk for its second copies, so its leavers go once the save is written. The test for that case was "the save is complete, and exposed", which also holds after damage.

**Fix.** It asks whether the save's layout has one node. After damage, a leaver waits for the save that mends it, or for its deadline.

**A wrong guess.** The judge was thought too strict, since the report was true.

**Test.** `DamagedCopy.ALeaverWithTimeLeftWaitsForTheSaveThatMendsIt`. The seed had come to pass by timing alone.
