# `suspend` did not hold a job that had stopped already

**How it showed.** Found by reading the code, and then reproduced. A node was started on a suspended job, and was still in a long `main()` when the user thought better of it. `suspend` succeeded, and the node then resumed the job.
So did a node that had just read the job's status, and was waiting for the ledger.

**Cause.** A node may undo the stop that it found at its launch, and knew that stop by its term alone. A second `suspend` made no new term. And the command looked only once whether a node had been quicker.

**Fix.** The final status counts these requests, and a node undoes only those that it found. The command then waits until every node that shows in `JOB/runners` has left, and if one takes office, suspends the job again.
If one stands still for a whole failure timeout, the command says that it could yet resume the job.

**Test.** `test_a_stopped_job_can_be_suspended_against_a_node_that_is_in_its_main` and the one after it, in `tests/e2e/test_exits.py`.

**Cost.** `JobStatus` and a node's options have a new field.
