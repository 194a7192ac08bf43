# On a very busy machine, a crash of the program costs more nodes than it should

**How it showed.** A kernel called `exit()` on all four nodes. The job should stop with its work kept, and lose one node at most. Once, on an overloaded machine, it lost two. Found by a test.

**Cause.** A node reports a crash only when it has put names and line numbers to its backtrace. That takes 0.3 s of a core for a program of 43 MB, and much longer on a crowded machine. Two limits can then be passed:

- After 8 s, the alarm that is meant for a damaged heap ends the process. With four nodes and 16 busy loops on one core, it ended all four. Such a job can go on only from its last checkpoint.
- Once a second node has reported, the job waits 2 s for a third, and then puts the second out too.

It is not known which of them that test met. With about 50 threads waiting for 32 cores, 193 of 193 runs went well. With 80 to 170, 118 of 120 did. In the other two, all four nodes exited and the job never reported its failure. That looks like the alarm, but their exit codes were not kept.

**Fix.** If the backtrace is not ready after 5 s, the crash is reported without it. The node's log still has the raw one.

**Still open.** The second limit. If reports come over 2 s apart, a second node is put out. That was staged seven times, on three to six nodes, with crashes 2.5 to 6 s apart. Two or three nodes were put out, but the last save reached the disk every time.

**Test.** `test_a_slow_backtrace_costs_no_work`, in `tests/known`, since it starves a core. `test_reports_of_one_crash_that_come_seconds_apart_cost_one_node_at_most`, beside it, is expected to fail.

**Cost.** None.
