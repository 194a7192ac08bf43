# Checkpoints that hung kept new nodes out of a running job

**How it showed.** Found by reading the code, and then reproduced. While a checkpoint's manifest could not be read, as when `JOB/checkpoints` is a link to a store that hangs, no node could join.

**Cause.** Each starting node read the manifests, to see whether JOB was [a badly restored backup](a-restored-backup-mixed-two-moments.md). Only then did it ask whether the job was running, in which case the answer does not count.

**Fix.** It asks the coordinator first. A first fix also went by the locks in `runners`, and a test showed that one lost node that lingered then switched the check off.

**Test.** `test_a_node_joins_though_the_checkpoints_hang` and `test_also_while_a_node_that_was_lost_lingers`, in `tests/e2e/test_job_folder.py`.
