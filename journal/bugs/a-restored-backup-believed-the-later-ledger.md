# A backup that was restored in place believed the later ledger

**How it showed.** Found by a test of the operator's tools. A job on a site's etcd was emptied, and a whole backup was unpacked in it. If its disk had been full before that, it finished without 190 of 600 lines.
If it had been amended since the backup, no node could start.

**Cause.** A folder with the same path and inode is no copy, so the job kept its id, and with it its record in etcd. That held events from after the backup. They were added to the history, and all output before them was then taken for a repeat.

**Fix.** `run`, `submit` and `amend` ask whether the files have been put back, which shows in the times of the job's key and of its history. If so, and the ledger knows more than the history, the job gets a new id, and so an empty ledger.
`bellows node` and `add` do the same if the key has been written anew. All first make sure that no node is alive.
Another test did the same with a private ledger, whose data the backup had met after the history. So a resume leaves behind a private ledger that does not answer. So does `amend`, unless the job waits in Slurm's queue. Each restore counts only once: a first fix drew a new id each time, and a job that waited in Slurm's queue then never ran (`test_a_job_that_looks_restored_can_be_amended_while_it_waits`).
The second fix took any amendment for that one time, and a test lost 45 of 600 lines again. Now the settings must also have been written after the history was put back.

**Cost.** `chmod -R` looks like a restore. After that, a job that was stopped while its disk was full loses the events that only the ledger had. Its output is not among the losses: what lies beyond the checkpoint is computed again.

**Test.** `test_a_backup_that_is_restored_in_place_ignores_the_later_record` and the two after it, in `tests/e2e/test_ledger_data.py`.
