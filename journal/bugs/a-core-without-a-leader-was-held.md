# Under Slurm, a core that could not start its ledger was held to its time limit

**How it showed.** A job was submitted while a `bellows ledger` still served it, or where etcd did not work. The whole core stood idle, and was not given back. Found by a test of the operator's tools.

**Cause.** Only the leader among the batch scripts gave a core back, and a script leads only once it has started the ledger.

**Fix.** `submit` refuses while the ledger that the scripts would start is running already, after waiting 10 s for it to end. A script that fails to lead leaves the mark `JOB/slurm/leaderless`, and one that succeeds removes it.
Once the mark has stood for ten minutes before any node has started, the next script that fails gives the core back, and says so in Slurm's log.

**Test.** `test_submit_is_refused_beside_a_ledger_that_was_started_by_hand` and `test_a_core_that_cannot_start_a_ledger_is_given_back`, in `tests/e2e/test_slurm.py`.
