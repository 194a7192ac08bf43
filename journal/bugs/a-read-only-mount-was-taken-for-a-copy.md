# A mount that could only be read was taken for a copy

**How it showed.** Found by reading the code, and then reproduced. Through a second, read-only mount of a running job, `status` said that this was a copy, and that nothing was running.

**Cause.** [A second mount is told from a snapshot](a-volumes-snapshot-was-the-original.md) by making an empty folder in it, and looking for that in the original. If none could be made, it counted as a copy.

**Fix.** The folder is then made in the original, and looked for in the mount. If neither can be written, it still counts as a copy, which is the safe mistake.

**Test.** `test_nor_is_a_mount_that_can_only_be_read`, in `tests/e2e/test_job_folder.py`.
