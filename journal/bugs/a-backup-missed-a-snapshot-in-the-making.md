# A backup missed a snapshot that was still being made

**How it showed.** Found by reading the code, and then reproduced. A checkpoint can be written while an earlier snapshot is still in its parts. A backup that had that checkpoint, but had met `snapshots` earlier, resumed and finished without the snapshot, and said nothing.

**Cause.** A resume [misses only snapshots that the history names](a-resume-was-silent-about-lost-results.md), and this one had not been reported yet.

**Fix.** A checkpoint's manifest names the snapshots that were being made while it was written. That is one more optional field. If one of the newest checkpoint's has no file, no parts and no event, the resume is refused as for any missing snapshot.

**Test.** `test_so_is_a_backup_that_missed_a_snapshot_in_the_making`, in `tests/e2e/test_job_folder.py`.
