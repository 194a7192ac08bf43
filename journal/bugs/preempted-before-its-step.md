# An extra that was preempted as it started kept its machine

**How it showed.** It joined and took tiles while Slurm showed it as preempted. The urgent job waited for 123 s, where a drain took one.

**Cause.** Slurm signals only the steps that exist when it preempts, and `srun` had not yet made its step.

**Fix.** The leader looks at the queue 8 s after any node has joined, and sends SIGTERM to the nodes of each allocation that is preempted.

**Test.** `test_an_extra_that_is_preempted_before_its_step_is_told` in `tests/e2e/test_slurm.py`.

**Cost.** One more `squeue` after nodes have joined.
