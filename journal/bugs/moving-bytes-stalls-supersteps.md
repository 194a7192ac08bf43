# Moving tiles took the kernels' processor time, and nothing bounded that

**How it showed.** On nodes with no idle core, one superstep of a resize took 2 to 7 s longer than at rest, with no warning. It began at about a GB moved for each core in one superstep, in a grow as in a shrink.

**Cause.** The threads that copy, hash and send tiles outrank the kernels, and only the link paced them. The time that they took was then counted as the kernels' own, which raised what the job allowed itself.

**Fix.** Each node measures how long its own other threads have kept its kernels from a core in this superstep, beyond what is usual at rest. Once that and its hashes come to 45% of the stall budget, plus any time that it has to spare,
it starts no more transfers until its kernels are done. They always get 15%, so every resize ends, and repairs are never held back. The lost time no longer counts as a tile's cost.
A drain is slowed only [while its deadline leaves time](a-deadline-can-force-stalls.md).

**Test.** `Transfers.AGrowLeavesTheKernelsTheirCore` and the two after it, in `tests/scripted/transfers_test.cpp`. On real processes, [a very small budget is still overshot](a-small-stall-budget-is-overshot.md).

**Cost.** One node of 4 GiB and one core, with a budget of 1 s, grew to four in ten or eleven supersteps, or 92 to 102 s, where it took two, or 21 s. Its longest stall fell from 3.7 s to 0.85, 0.95 and 1.2 s in three runs.
A node with a core to spare is not slowed. The order has one more field, and the report two. Without Linux's `/proc/PID/task/TID/schedstat` nothing is measured, and so nothing is bounded.
