# `export` took a job that was silent for a moment for one that had stopped

**How it showed.** Found by a test of the operator's tools. The coordinator and etcd were paused for 4 s. `export` wrote step 14 of a job at step 101, and exited with 0.

**Cause.** It asked for a checkpoint only if a node answered within a second.

**Fix.** While `JOB/runners` shows a live node, it waits as other commands do, for three failure timeouts and 15 s. Then it writes the newest checkpoint, says that the job may be beyond it, and exits with 1.

**Test.** `test_a_job_that_is_silent_is_not_taken_for_one_that_has_stopped`, in `tests/e2e/test_export.py`.
