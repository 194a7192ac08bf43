# `cancel` in a snapshot of the volume cancelled the original

**How it showed.** Found by a tester of the operator's tools. The volume of a running job was frozen and copied, and the copy was mounted beside it. `bellows cancel` on the copy ended the original for good.

**Cause.** A copy is known by its other inodes, and such a one has the same. So it was taken for a second mount of the original.

**Fix.** If the two are on different devices, the command makes an empty folder in the one, and looks for it in the other. If it does not show, or cannot be made, this is a copy.

**Still open.** On a machine that does not see the original, nothing in the snapshot tells it from the original under another path, which must be able to steer the job. To go by the beat in `JOB/runners` would lock a user out of a job whose disk is full.
Use `cp -a` to take a job out of a snapshot before you give it commands. The original's checkpoints outlive a `cancel`.

**Test.** `test_a_snapshot_of_the_volume_is_a_copy_and_a_second_mount_is_not`, in `tests/e2e/test_job_folder.py`. The case that unmounts the original is expected to fail.
