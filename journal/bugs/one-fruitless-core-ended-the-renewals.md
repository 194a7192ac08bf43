# Under Slurm, one core without a checkpoint ended the renewals

**How it showed.** Found by an independent tester of the operator's tools. Three cores were preempted, each after a new checkpoint, but with no time for a last one. A fourth was preempted before it had one, and no other was asked for.

**Cause.** One count both doubled the margin and ended the renewals. A periodic checkpoint lowered it only to two, so that the margin stayed long.

**Fix.** The submission notes how many of those renewals came before the newest checkpoint. They lengthen the margin, as before, but do not count towards giving up.

**Test.** `Renewal.ItTakesThreeFruitlessCoresAfterAnyNumberOfFruitfulOnes`. It was seen to fail without the fix.
