# Start kernels could emit only 4 MiB

**How it showed.** 5 MB of lines from the start failed the job, with a message about reductions.

**Cause.** They travel in the record of the first iteration, and counted towards its limit.

**Fix.** They count only towards the limit on output, which is 24 MiB.

**Test.** `Starting.MayEmitMoreThanAnIterationMayReduce`, in `tests/unit/grid/loop_test.cpp`.
