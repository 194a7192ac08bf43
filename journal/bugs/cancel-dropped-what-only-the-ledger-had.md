# `cancel` dropped the decisions that only the ledger had

**How it showed.** The job's disk was full while nodes were released. Its last node was killed just as the disk got room, before the next try to write, which comes once a second. `events` then had no `released` event.
A resume wrote them all. But after `cancel` they were missing for good.

**Cause.** What the disk refuses waits in the ledger, for the next coordinator. `cancel` ends a job that has no node by itself, and wrote only its own event before it erased the ledger.

**Fix.** `cancel` first writes all that the ledger has and the history lacks, as a coordinator would. Between the last node's death and a resume or `cancel`, `events` does not show those yet.

**Test.** `test_decisions_outlive_a_full_disk_and_the_last_node` in `tests/e2e/test_history.py`.
