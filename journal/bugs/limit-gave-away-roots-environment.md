# `limit` gave away root's environment and terminal

**Found by** an independent tester of the operator's tools.

**How it showed.** Root's `limit` ran `sbatch` under the owner's id, with a token from root's environment and with root's terminal. A user may inspect and trace a process that has their id.

**Cause.** The command changed its ids and nothing else. `popen()` hands down the environment, the standard streams and the session.

**Fix.** [A command acts with the owner's rights](../an-owners-rights.md). Slurm's commands are started by `posix_spawn()`, with no stream of the caller's, and for root in a session of their own.

**Test.** `test_slurms_commands_get_no_variable_stream_or_session_of_roots`, in `tests/e2e/test_rights.py`.
