# Under Slurm, a requeued leader blocked the next core

**How it showed.** Found by an independent tester of the operator's tools. With `PreemptMode=REQUEUE`, both tasks of a core were preempted, the leader's last. Slurm started that task again. It waited for the next core, which waited for it, so the job stood until its time limit.

**Cause.** A script names itself in the next core's dependency by its own id. The test for being awaited looked only for its array's, which just one task shares.

**Fix.** It looks for both, so the task makes way.

**Test.** `test_an_allocation_that_the_next_core_waits_for_makes_way` now also names the task alone. That was seen to fail without the fix.
