# With every checkpoint damaged, the job started again by itself

**How it showed.** A job had to go back to a checkpoint, and found each one damaged or gone. It started from step 0 with only a warning. Its next
checkpoint then deleted the old ones, which may have lacked a single bit, or been easy to restore from a backup.

**Cause.** The start was treated as one more checkpoint, which always verifies.

**Fix.** A job that has had a checkpoint, by its history or by what is left in its folder, suspends instead, and deletes nothing. The message says what the user can do:
put a checkpoint back, or make the empty file `JOB/start-again`. The next checkpoint removes that file, so the leave is good for one occasion.

**Test.** `Stops.WithNoCheckpointThatVerifiesTheUserDecides`, and on real processes `test_with_both_checkpoints_damaged_the_user_decides_whether_to_start_again`.
The simulator checks that no job with a reported checkpoint starts again unasked.

**Cost.** Such a job now needs an operator.
