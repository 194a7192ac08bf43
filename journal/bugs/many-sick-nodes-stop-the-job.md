# If about half of the nodes fall sick, the job stops or waits

**How it showed.** On real processes, four nodes of six failed within eight seconds, each for a reason of its own. The job stopped, and blamed the program.
In the simulator, a job stopped when a kernel crashed and no more nodes could be retired, or when a machine that was started again crashed in the same call.
And jobs waited for good, with a warning, once kernels had hung or crashed on half of their nodes in one superstep.
The save was written, or `bellows suspend` would write it, so nothing is lost. But an operator is needed.

**Cause.** From inside, that many sick nodes look like a faulty program, which must not be allowed to eat the job.

**Still open.** Two waits that had other causes [are mended](a-hung-kernel-was-waited-for-without-end.md). To go further, the job would have to risk its last healthy nodes on a call that has just struck the others.

**Test.** The `answer` and `progress` lines of `tests/sim/known-failures.txt`.
