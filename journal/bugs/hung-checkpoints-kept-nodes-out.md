# Checkpoints that hung kept new nodes out of a running job

**How it showed.** Found by reading the code, and then reproduced. While a checkpoint's manifest could not be read, as when `JOB/checkpoints` is a link to a store that hangs, no node could join.

**Cause.** Each starting node read the manifests, to see whether JOB was [a badly restored backup](a-restored-backup-mixed-two-moments.md). Only then did it ask whether the job was running, in which case the answer does not count.

**Fix.** It asks that first.

**Test.** `test_a_node_joins_though_the_checkpoints_hang`, in `tests/e2e/test_job_folder.py`.
