# Under Slurm, machines were held with no node at work

**How it showed.** A node that hung kept its allocation until the time limit, and was not replaced. With `--together`, a released node's
machine stood idle. A core whose nodes could not reach the site's etcd was held for days, without a word.

**Cause.** The leader counted allocations, not members, and dropped a machine only while a coordinator said that the job was starting.

**Fix.** An allocation is cancelled and replaced if its node has not joined in ten minutes, or has not come back a minute after its loss;
never during a recovery, which may be waiting for it. With `--together` a new node is started on the machine. If no node has coordinated in
ten minutes, the core is given back, with a warning. That holds across a change of leader too.

**Test.** `AttendanceTest.*`, and `test_a_node_that_leaves_a_shared_allocation_is_started_again` in `tests/e2e/test_slurm.py`. There too,
`test_a_core_on_which_no_node_can_start_is_given_back` makes the ten minutes pass at once.

**Cost.** A machine that is cut off for over a minute is replaced, and excluded for a day.
