# A full JOB lost a rotated log

Found by an independent tester of the operator's tools.

**How it showed.** JOB was full for a moment, while the loop rotated a log on another disk. A later rollback deleted the rotated log.

**Cause.** The [note of the rotation](a-rollback-deletes-a-rotated-log.md) could not be written, and nothing tried again.

**Fix.** The process keeps such notes in memory, goes by them, and tries again as its calls end.
A note is still lost if that process ends while JOB is full. To hold the loop until there is room would stop saves in memory too.

**Test.** `test_also_if_the_jobs_folder_was_full_at_the_rotation`, in `tests/e2e/test_output_habits.py`.
