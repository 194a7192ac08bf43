# A restored job keeps a later program's snapshots that lie behind a link

**How it shows.** Found by an independent tester of the operator's tools. A series is linked to another disk. The user backs JOB up with `cp -a`, amends and runs the job, and restores the backup. The abandoned program's frames stay in the movie, and `verify` passes.

**Cause.** The backup has only the link, and its history knows nothing of those files.

**Still open.** A resume would have to set aside all unreported snapshots beyond its checkpoint. That was not tried, for lack of time. Back up with `cp -aL`.

**Test.** `test_a_restored_job_drops_a_later_programs_snapshots_behind_a_link`, in `tests/e2e/test_wholeness.py`, is expected to fail.
