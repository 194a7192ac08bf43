# The code after `run()` was skipped in a backup, repeated on NFS, and let loose in a copy

**How it showed.** Found by independent testers of backups, of NFS and of the operator's tools. A backup whose `program` was copied last never ran that code. On NFS, a second client ran it again within a minute of its success. And once the original had been renamed, a copy's code wrote over the original's results. So it did after the `amend` that its refusal advised, if that changed nothing.

**Cause.** The marks name no end of the job, and no resume cleared them. They were looked up by name, and NFS remembers absences. The original was sought only at its recorded path, and every amendment lifted the guard.

**Fix.** The first resume of a restored job that has not ended clears the marks. They are read by listing their folder. The original is sought by its inode and identity up to three folders down from its old parent, the copy's parent and the working folder. One that has gone further still cannot be told from one that was deleted, whose backup must be able to finish. An amendment with the same folder and arguments keeps the guard.

**Test.** `test_a_backup_runs_the_code_after_run_though_it_has_the_originals_marks` and `test_a_copy_spares_the_results_of_an_original_that_was_renamed`. No test in CI has an NFS client.
