# A private ledger never started again, or never ended

**How it showed.** Found by a test of the operator's tools. `run` was killed just as its etcd made its data. Every later `run` waited for 120 s, and failed with no advice. So did one on a job whose ledger had had three members.
And when a suspended job was moved, its `bellows ledger` warned for ever that it could not start etcd at the old path.

**Cause.** With an empty log, etcd knows of no member, and neither starts nor exits. Its data was dropped only if it exited. The ledger took a folder that had gone for one that would come back.

**Fix.** A sole member that has not started from its old data in 30 s starts without it. One of several says to start the others, or to delete `JOB/ledger`: they may only be waiting, so it cannot do that by itself.
`bellows ledger` exits with an error once the folder of a stopped job has been gone for a failure timeout.

**Cost.** On a disk so slow that etcd needs 30 s to start, the job is resumed with an empty ledger, which it copes with.

**Test.** `test_so_is_data_with_which_etcd_waits_for_ever` and the test after it, in `tests/e2e/test_ledger_data.py`.
