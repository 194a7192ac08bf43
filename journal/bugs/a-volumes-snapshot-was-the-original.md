# `cancel` in a snapshot of the volume cancelled the original

**How it showed.** Found by a tester of the operator's tools. The volume of a running job was frozen and copied, and the copy was mounted beside it. `bellows cancel` on the copy ended the original for good.

**Cause.** A copy is known by its other inodes, and such a one has the same. So it was taken for a second mount of the original.

**Fix.** If the two are on different devices, the command makes an empty folder in the one, and looks for it in the other. If it does not show, or cannot be made, this is a copy.

Where the original is out of sight, the snapshot looks like the original under another path. So wherever JOB is not at its usual path, nodes are asked for nothing unless some process is seen
to be alive in that very folder's `runners`: it holds a lock, or changes its file's time, and neither needs room on the disk. `cancel` always asks for that proof, and without it writes only in the folder that it was given.
The cost is a wait of up to a beat where locks do not show. If no node could even make its empty file, the job can be steered only by its usual path, and `cancel` needs room in JOB to reach it.

**Still open.** Where the snapshot is mounted at the original's very path, `suspend`, `release` and `checkpoint` still act on the original. That loses no work. To ask for the proof there too would put it before every release.
And where the original is out of sight, `status` shows the original, and a snapshot that is started keeps the original's keys, so its nodes may find the original's.
Use `cp -a` to take a job out of a snapshot before you give it commands.

**Test.** `test_a_snapshot_of_the_volume_is_a_copy_and_a_second_mount_is_not`, `test_cancelling_a_snapshot_of_the_volume_spares_the_original` and `test_a_snapshot_of_the_volume_cannot_suspend_the_original`,
in `tests/e2e/test_job_folder.py`. The first's case that unmounts the original, and the last's case `in its place`, are expected to fail.
