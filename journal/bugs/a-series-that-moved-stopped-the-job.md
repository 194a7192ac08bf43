# A series that moved to another disk stopped the job

**How it showed.** Found by an independent tester of the operator's tools. It was linked to another disk while a snapshot was being made. Two minutes later the job suspended itself.

**Cause.** The draft lay on the old disk, and its rename was tried again for ever.

**Fix.** Such a draft is removed and counts as vanished, so it is made again.

**Test.** `Snapshots.ADraftWhoseSeriesHasMovedToAnotherDiskCountsAsVanished`. It was seen to fail without the fix.
