# A node was evicted with the last copy, on the word of a holder that had fallen silent since

**How it showed.** In a job of four, one node was paused and another's kernel crashed a moment later. In a job of three, one node was cut off
and a second died before the verdict on the first. Each time a living node was evicted with the last copy, and the job went back to step 0.

**Cause.** The other holder counted if it had been heard in the last 0.7 s, or, for a silent node, at any time since its case was opened.

**Fix.** Before a sick node goes, the other holders must answer a ping sent after it was retired. A node that is under suspicion itself
counts as no holder.

**Test.** `LastCopy.ANodeThatCrashesStaysIfTheOtherHolderHasThatMomentFallenSilent` and
`LastCopy.ANodeThatIsCutOffIsWaitedForIfTheOtherHolderDiesMeanwhile`.

**Cost.** The eviction of a sick node waits for one round of pings.
