# A restored job keeps a later program's snapshots that lie behind a link

**How it showed.** Found by an independent tester of the operator's tools. A series is linked to another disk. The user backs JOB up with `cp -a`, amends and runs the job, and restores the backup. The abandoned program's frames stayed in the movie, and `verify` passed.

**Cause.** The backup has only the link, and its history knows nothing of those files.

**Fix.** The first resume after a restore takes such files out of the movie, and moves them to `before-restore.*`. They must be unreported and beyond the checkpoint, so the job makes again any that it owes.

**Still open.** A linked series is left alone if the backup has reported no snapshot in it, since nothing tells it from a link to another job's. So is every series, if a checkpoint's manifest cannot be read at that moment. Back up with `cp -aL`.

**Tests.** `test_a_restored_job_drops_a_later_programs_snapshots_behind_a_link`, and `tests/e2e/test_restored_series.py`, whose last test is expected to fail.
