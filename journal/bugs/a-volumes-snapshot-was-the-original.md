# `cancel` in a snapshot of the volume cancelled the original

**How it showed.** Found by a test of the operator's tools. The volume of a running job was frozen and copied, and the copy was mounted beside it. `bellows cancel` on the copy ended the original for good.

**Cause.** A copy is known by its other inodes, and such a one has the same. So it was taken for a second mount of the original.

**Fix.** If the two are on different devices, the command makes an empty folder in the one, and looks for it in the other. If it does not show, or cannot be made, this is a copy.

Where the original is out of sight, the snapshot looks like the original under another path. So wherever JOB is not at its usual path, nodes are asked for nothing unless some process is seen
to be alive in that very folder's `runners`: it holds a lock, or changes its file's time, and neither needs room on the disk. `cancel` always asks for that proof, and without it writes only in the folder that it was given.
The cost is a wait of up to a beat where locks do not show. If no node could even make its empty file, the job can be steered only by its usual path, and `cancel` needs room in JOB to reach it.

At the usual path that wait would come before every release, so there the proof runs the other way. A command that starts or steers the job refuses if its nodes answer, and yet none can be at work in this folder:
locks would show here, none is held, and the files in `runners` stand still for a failure timeout. A healthy job passes at once, by its locks, and after 2 s if one of those files hangs (`test_and_commands_work_though_a_nodes_file_hangs`).
Where locks do not show, every such command but `release` waits for one beat, of a second or so (`test_all_that_holds_where_there_are_no_locks`). A release must not be refused because the nodes' mounts hang.
Nothing is refused if the folder has no room for a node's file. The cost: if you delete `runners` under a running job, it may be taken for a snapshot.

**What remains.** Where the original is out of sight, `status` shows the original: the proof takes longer than its 5 s. Where locks do not hold between machines, `release` in a snapshot in the original's place still reaches it, which costs no work.
A snapshot that is started while the original is stopped keeps the original's keys, and on a site's etcd its record too. Nothing on the disk tells it from a job that was moved.
Use `cp -a` to take a job out of a snapshot before you give it commands.

**Test.** `test_a_snapshot_of_the_volume_is_a_copy_and_a_second_mount_is_not`, `test_cancelling_a_snapshot_of_the_volume_spares_the_original` and the three after it,
in `tests/e2e/test_job_folder.py`. The first's case `copied out` tests the advice to use `cp -a`.

**Still open** for what remains: `test_status_in_a_snapshot_does_not_show_an_original_that_is_out_of_sight` is expected to fail. Two copies of an ext4 volume were compared. The file system's id, and the folder's inode, generation and time of birth, were all equal. Only the device's number differed, as it may between two mounts of the original.
