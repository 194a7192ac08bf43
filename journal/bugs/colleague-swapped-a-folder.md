# A colleague could swap a job's folders, and read its grid or choose its result

**How it showed.** In a project's folder without the sticky bit, any of the group can rename what is there. One who swapped a node's scratch folder got the tiles that spilled. So did anyone
who made that folder again after a cleaner of `/tmp` had removed it. One who swapped JOB to and fro got pieces of checkpoints, and one who left a finished job in its place had `run` print that job's digest
and exit with 0. A folder of the owner's that was renamed to look like old scratch was deleted by the next node. And `report` wrote through a colleague's link. Under Slurm, a program
that a colleague left at the path of the job's copy of `bellows` was run as the owner.

**Cause.** Folders were used by name, and no look at a name says where the next call will go.

**Fix.** A folder that another user could swap is opened once, checked, and from then on reached by its descriptor (`store::Folder`). Scratch always is. Only what Bellows puts in a scratch folder is deleted.
`report` writes a new file and renames it. A batch script checks the very file that it then runs, and opens its own log.

**Test.** `test_a_colleague_who_swaps_the_scratch_folder_gets_no_tile` and the five after it, in `tests/e2e/test_strangers.py`;
`test_a_batch_script_runs_no_program_that_a_colleague_left_in_the_jobs_place` in `tests/e2e/test_slurm.py`.

**Cost.** It needs `/proc`, and a few messages name a path there. `report` needs the right to write in its output's folder. In such a folder the batch logs lack the lines that Slurm itself writes.
