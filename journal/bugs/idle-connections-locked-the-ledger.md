# Idle connections to the private ledger stalled a job

**How it showed.** A stranger opened 5,000 connections to the job's etcd, and sent nothing. A coordinator that was asked back was never
released, and one that died was never replaced.

**Cause.** etcd keeps a silent connection for ever, and has no setting against it. Once it was out of open files, a new coordinator could
not connect.

**Fix.** The command that starts etcd counts its open files ten times a second. Past half of the limit, or 4,096, it ends connections: the
silent first, then the longest quiet. A relay in front of etcd would have done too, but then a paused command would pause the ledger.

**Test.** `test_idle_connections_to_the_private_ledger_lock_no_one_out` in `tests/e2e/test_strangers.py`.

**Cost.** It needs Linux 5.6, and the right to trace one's own child. Without those, etcd is as exposed as before.
