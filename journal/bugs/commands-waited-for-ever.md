# Commands waited for what would never come

**How it showed.** `run` waited for ever if a node was killed before the job had started. On a full disk `release --wait` did not return though the leaver had gone, and `cancel` ended the nodes but left the job
to be resumed. `status` took 10 s with three silent members of etcd. The ledger of a cancelled job never exited.

**Cause.** Each relied on one source: exit codes, the history, or the final status. `status` tried every member twice. The ledger stayed for an amendment, which a cancelled job cannot have.

**Fix.** `run` replaces a node that is killed before the start, as many times as the job has nodes, and then fails. `release --wait` also asks the coordinator about leavers that it no longer lists.
If `cancel` cannot write the job's end and no node is left, it leaves an empty file, `JOB/cancelled`, which every command takes for the end. `status` waits for two members, once. A cancelled job's ledger exits.

**Test.** `tests/e2e/test_commands_end.py`.

**Cost.** The history of a job that was cancelled on a full disk has no `failed` event.
