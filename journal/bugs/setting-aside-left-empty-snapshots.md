# Setting snapshots aside left empty files in their name

**How it showed.** Found by an independent tester of the operator's tools. A series was linked to another file system. Its files were set aside there, but `before-amendment.N` in JOB had an empty one for each.

**Cause.** An empty file is made to get the folders above it. The rename that would replace it cannot cross disks.

**Fix.** It is removed if the snapshot has gone elsewhere.

**Test.** `test_setting_aside_on_another_disk_leaves_no_empty_snapshot`. It was seen to fail without the fix.
