# A restored job published a later program's half-made snapshot, and then no other

**How it showed.** Found by an independent tester of the operator's tools. `JOB/snapshots` was a link. An amended run was interrupted with a snapshot in the making, and a backup was restored. At its second resume the job published those parts over its own snapshot. It wrote none after that, and `verify` passed.

**Cause.** The parts outlived the restore, and a coordinator passes over only those of earlier programs. Their higher count of amendments then made every later snapshot look done.

**Fix.** The first resume after a restore removes the parts whose manifest has more amendments than the settings. It is not left to the coordinator, since the restored job uses the same terms again, and could choose the same folder's name.

**Test.** `test_a_later_programs_half_made_snapshots_are_dropped`. It was seen to fail without the fix.
