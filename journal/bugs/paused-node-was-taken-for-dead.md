# A node that was paused on another machine was taken for dead

**How it showed.** Where locks do not hold between machines, `amend` or `run` took a job for stopped if all its nodes were paused for longer than a failure timeout. They were then fenced off, and
the job went on from its checkpoint and not from their save.

**Cause.** The command went only by a file in `JOB/runners` that had stopped changing, and a paused node's is the same as a dead one's.

**Fix.** It now asks two more things. A paused process's port still takes a connection and then says nothing, where a dead one's is closed. And the mount's type and options say whether a lock
would show. If a port stands still, or the silent node is on another machine and its lock would not show, the command refuses, and says where to look and what to remove.

**Test.** `test_a_node_that_is_paused_where_locks_do_not_hold_is_not_taken_for_dead` and `test_a_command_that_cannot_know_refuses_and_says_how_to_find_out` in `tests/e2e/test_one_writer.py`.

**Cost.** On a file system without such locks, a resume by hand after nodes were killed on other machines takes one more command. Slurm's own restarts do not go this way.
If only the node's machine mounts JOB without locks, and its ports cannot be reached either, nothing shows that it lives.
