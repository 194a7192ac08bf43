# Leavers waited for the end of a long iteration

**How it showed.** Found by a test of the core. All nodes were asked back within 8 s, inside a long iteration of the time loop. The job computed on for 10 s, the nodes were killed, and nothing was on disk.

**Cause.** A checkpoint waits 10 to 30 s for the end of an iteration, so that it can be exported. That took no account of deadlines.

**Fix.** It waits only while every leaver has three quarters of its notice left, beyond a superstep and a checkpoint.

**Test.** `test_leavers_do_not_wait_for_the_end_of_a_long_iteration`.

**Cost.** A checkpoint that is made for leavers is more often one that cannot be exported.
