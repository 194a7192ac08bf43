# One failed read made `export` write an older step

**How it showed.** Each disk call of each command was failed in turn. After one EIO or ESTALE on the newest checkpoint, `export` called it damaged, replaced the output with the checkpoint before, and exited with 0.
A later failure made it exit with 1 as if the output were untouched. `report` left half a page in place of the old one, a `create` that failed left a whole job, and an amendment could be in the history twice.

**Cause.** `export` did not tell a disk that fails from bytes that are wrong. The others had one step in the wrong order, or did one again that was not safe to repeat.

**Fix.** `export` passes over only a checkpoint that is damaged or gone, reads JOB before it replaces anything, and says so if it fails after that. `report` replaces its file whole. `create` keeps the folder only once it has opened the job.

**Test.** `test_a_read_that_fails_does_not_export_an_older_checkpoint`, `test_a_report_that_cannot_be_written_leaves_the_older_one`, `test_a_create_that_fails_at_its_last_step_leaves_no_job` and `test_an_amendment_that_is_told_again_is_in_the_history_once`, in `tests/e2e/test_one_writer.py`.

**Cost.** To export past a checkpoint on a bad sector, move its folder aside.
