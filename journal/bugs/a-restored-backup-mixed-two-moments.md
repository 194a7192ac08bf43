# A backup that was restored into JOB lost output, or mixed two programs' results

**How it showed.** A test of the operator's tools backed up a running job, the history first and the checkpoints later, and restored it in place. The job finished without 100 lines and 5 snapshots.
The same test undid an amendment by unpacking the earlier backup over JOB. That job finished with 150 lines and 8 snapshots of the amended program.

**Cause.** Only [a copy in another folder](copy-of-a-running-job-lost-output.md) was checked for a history that is behind its checkpoint, and not even that if it seemed suspended. Nothing compared the settings with the history.

**Fix.** Whatever starts or amends a stopped job first checks that its parts are of one moment, and so does `export` as far as the program goes. A checkpoint now notes how far the history had durably come,
so that a job whose history only lacks `step` events is not refused. The history's summaries count amendments. Whoever has no better history can keep the checkpoint with `amend --unchecked history`.
Checkpoints of an older Bellows have no such note, and are believed.

**Test.** `test_so_is_a_backup_that_is_restored_in_place` and the two after it, in `tests/e2e/test_job_folder.py`.
