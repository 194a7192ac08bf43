# After `amend`, the earlier program's snapshots stood as the new one's

**How it showed.** A job that was amended before its first checkpoint started afresh, but kept the old snapshot of step 0. A half-made snapshot of the old program was
published by the new one. A series that the new program added at the amended step was dropped without a word.

**Cause.** The job remembered only the step of its last snapshot, and neither that number nor a half-made snapshot said whose it was.

**Fix.** Every snapshot now carries the number of the amendment that asked for it, and progress is that number and the step. Half-made ones of an earlier program, from
the amended step on, are deleted. Finished ones beyond that step are moved to `JOB/snapshots/before-amendment.N`, by `amend`, or if that fails by the next coordinator.

**Test.** Three tests in `tests/e2e/test_snapshots.py`, one for each way, and `Snapshots.AnEarlierProgramsAreSetAsideOnceTheAmendmentHoldsWhateverFails`.

**Cost.** One more number in a snapshot's manifest, its event and the history's summary. A job that was amended by an older version may write and report a snapshot a second time.
