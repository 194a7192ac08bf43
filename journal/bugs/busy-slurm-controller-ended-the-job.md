# A moment's failure of Slurm's controller stalled a job, or ended it

**How it showed.** With `slurmctld` away, no script could take over as leader. If `sinfo` failed as a core started, its machines were marked
sick, or the job left the queue. One failed `sbatch` at the time limit meant no renewal.

**Cause.** Each of those commands was tried once. Every new leader asked `sinfo` for its own address, and any failure of `srun` was blamed
on the machine.

**Fix.** A script finds its address once, trying until it has it, and hands it to its leader and its node. An `srun` that started no task is
tried again. The next core is asked for until the queue shows one, while the job suspends and afterwards. The time limit is remembered.

**Test.** `test_a_busy_controller_is_waited_out` and `test_a_leader_takes_over_without_the_controller` in `tests/e2e/test_slurm.py`.

**Cost.** A script may hold its machine for up to ten minutes while the controller does not answer.
