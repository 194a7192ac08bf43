# A core that just fitted was never restored after it lost a machine

**How it showed.** One allocation was cancelled, and the job rightly suspended, since it did not fit on the rest. It then stayed suspended,
with an empty queue on an idle cluster.

**Cause.** The leader took every suspension that it had not asked for as the user's.

**Fix.** A job that is suspended, is still wanted and needs no mending gets a new core. After three in a row that get it no further, none is
asked for. If the leader has just left, another script sees to it.

**Test.** `test_a_job_that_is_left_without_nodes_gets_another_core` in `tests/e2e/test_slurm.py`, and `Renewal.*`.
