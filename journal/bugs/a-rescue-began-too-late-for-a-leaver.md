# After an even split, the save went to JOB too late for a leaver

**How it showed.** A developer found it, in replaying an independent tester's script of an even split. A node that was asked back 15 s into the cut went after 116 s in one run, and after 123 s in another.

**Cause.** Only a recovery can [summon cut-off holders](a-lasting-partition-stopped-the-job-for-good.md). A coordinator without a majority began none until it had waited 120 s, or a leaver had 15 s left.
In those the save had to be written, read again and drained. If the job could not go on on the coordinator's side, the summons too waited for the last 15 s.

**Fix.** Once the job has stood for a minute, and a leaver has half of its notice left, the coordinator puts out the silent nodes whose beacons burn, and summons them.
The recovery then waits for them for as long as they show life.

**Cost.** Beside a leaver, a partition that heals in its second minute now costs a rollback to the save. A disk that needs most of a minute to take the save and give it back still makes the leaver late.

**Test.** `LongPartition.AnEvenSplitLeavesTimeForASlowDiskBeforeADeadline` and `SoItDoesIfAllOfTheCoordinatorsSideAreAskedBack`.
