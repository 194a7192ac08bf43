# `suspend` failed for a new job that still waited in Slurm's queue

An independent tester of the operator's tools found it.

**How it showed.** `submit` says that `suspend` takes a job out of the queue. It did, and then exited with 1: "neither a coordinator nor the ledger answers".

**Cause.** It waited for a final status, which a job that has never run does not get.

**Fix.** If the job has had no term, and neither a request nor a node is left, it says that the job had not started, and succeeds. A core that has some of its machines already still gives the old message.

**Test.** `test_a_new_job_is_suspended_in_the_queue`, in `tests/e2e/test_slurm_faults.py`.
