# Twice, a leaver was kept for nothing

**How it showed.** Found by a test of the core. In a job of one tile with two spares, a leaver that was drained in a second stayed for 119 s.
And in a job without saves, one that was asked for during long start kernels was never released, and exited with an error at its deadline.

**Cause.** The first kept its copies until a second node should work, which with one tile none can. For the second, the last resort asked for a fresh checkpoint, though nothing had been computed.

**Fix.** A job of one tile waits for no second node. The last resort needs no checkpoint while the job has not got beyond the last one, or its start.

**Test.** `Releases.ALeaverDoesNotWaitForASecondNodeInAJobOfOneTile` and `AJobWithoutSavesThatHasComputedNothingLetsALeaverGo`.
