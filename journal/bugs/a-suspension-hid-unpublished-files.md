# `suspend` and `verify` succeeded while the files were far behind

**How it showed.** Found by an independent tester of the files. The disk of `JOB/files` filled. Both commands exited with 0, and the log had 36 of 250 rows.

**Cause.** A suspension does not wait long for a disk that fails, as nodes may be due. Neither command then looked at what was still to be published.

**Fix.** Both exit with 1 in that case. The job still lets its nodes go, and a resume publishes the rest.

**Test.** `test_a_suspension_that_leaves_files_behind_fails`.
