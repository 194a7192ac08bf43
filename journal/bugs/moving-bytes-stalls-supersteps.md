# Moving tiles takes the kernels' processor time, and the bound on that is not shown to hold

**How it showed.** On nodes with no idle core, one superstep of a resize took 2 to 7 s longer than at rest, with no warning. It began at about a GB moved for each core in one superstep, in a grow as in a shrink.

**Cause.** The threads that copy, hash and send tiles outrank the kernels, and only the link paced them.

**Still open.** There is a bound now, which holds in the simulator. Each node measures what its own other threads have taken from its kernels in this superstep, and what copies and hashes have. Past 45% of the stall budget, plus any time that it has to spare,
its transfers wait until its kernels are done. A drain is slowed only while all of it could still be done at full speed, with a third of the deadline in hand. After that
[the deadline comes first, and a warning says so](a-deadline-can-force-stalls.md). Repairs are never held back.

On real processes it has been tried only on a crowded machine, with a budget of 0.3 s. A grow's supersteps of 8.2 s took up to 8.8 s, then 9.3 and 11.0 s, with no warning. Other programs shared those cores,
so they may be the cause. A shrink stalled for 2.1 s, which its test allows only because the job had announced a stall for its deadline. Both need to be run on idle cores.

**Test.** `Stalls.AGrowLeavesTheKernelsTheirCore` and `Stalls.AShrinkLeavesTheKernelsTheirCore`, in `tests/scripted/stalls_test.cpp`. On real processes, and idle cores: the first two tests of `tests/known/test_stalls.py`, of which the grow's is expected to fail.

**Cost.** Where every core is busy, a resize takes more supersteps. One node of 4 GiB and one core, with a budget of 1 s on a crowded machine, grew to four in nine supersteps, or 84 s, and stalled for 0.9 s.
A core more than `--threads` should avoid that. The order and the report have one more field each. Linux must provide `/proc/PID/task/TID/schedstat`, or only copies and hashes are counted.
