# After one loss, a job stood for a minute with its repair done

**How it showed.** In the check of the promises, a node was paused, and the job went back to the very superstep at which it stood. A checkpoint had fallen due meanwhile. Nothing happened for 60 s.

**Cause.** The job keeps out of the superstep of a loss until the repair has ended. A node reports a repair's copies once it awaits no more, but it counted those of any cut. The checkpoint's cut was of the superstep that was held.

**Fix.** It counts only the cuts that it reports.

**Test.** `SecondCopy.ACheckpointThatFallsDueInALossDoesNotHoldUpTheRepair`.
