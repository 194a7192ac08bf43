# Moving tiles took the kernels' processor time, and nothing bounded that

**How it showed.** On nodes with no idle core, one superstep of a resize took 2 to 7 s longer than at rest, with no warning. It began at about a GB moved for each core in one superstep, in a grow as in a shrink.

**Cause.** The threads that copy, hash and send tiles outrank the kernels, and only the link paced them.

**Fix.** Each node measures what its own other threads have taken from its kernels in this superstep, and what copies and hashes have. Past 45% of the stall budget, plus any time that it has to spare,
its transfers wait until its kernels are done. A drain is slowed only while all of it could still be done at full speed, with a third of the deadline in hand. After that
[the deadline comes first, and a warning says so](a-deadline-can-force-stalls.md). Repairs are never held back.

**Test.** `Stalls.AGrowLeavesTheKernelsTheirCore` and `Stalls.AShrinkLeavesTheKernelsTheirCore`, in `tests/scripted/stalls_test.cpp`. On real processes, and idle cores: the first two tests of `tests/known/test_stalls.py`.

**Cost.** Where every core is busy, a resize takes more supersteps. One node of 4 GiB and one core, with a budget of 1 s on a crowded machine, grew to four in nine supersteps, or 84 s, and stalled for 0.9 s.
A core more than `--threads` should avoid that. The order and the report have one more field each. Linux must provide `/proc/PID/task/TID/schedstat`, or only copies and hashes are counted.
