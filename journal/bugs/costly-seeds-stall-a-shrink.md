# With no idle core, seeds that cost much to move can stall a shrink

**How it showed.** Found in the simulator, while [a like stall](a-debt-and-a-save-stalled-the-switch.md) was traced. Four nodes with no idle core become two, and moving a tile costs its receiver about as much as computing it.
A superstep in which the seeds arrive stalls for 2.0 to 2.7 s, with no warning. On real machines, a shrink from 32 to 8 once stalled for 3.9 s, and a reclaim from 480 processes on 8 cores for up to 5.5 s. Those runs came before transfers were bounded, and have not been repeated.

**Cause.** Probably this: early in the superstep a survivor has time to spare, and spends it on receiving. The tiles that arrive must then be computed too.

**Still open.** Counting what a node owes against its transfers, in every superstep, was tried. It left the stall as it was, and made releases longer.
Counting the tiles that have yet to come against its time to spare was tried too. Three seeds of four stalled as before, by 2.0 to 2.3 s, so the cause above is at most a part. The cost is time alone.

**Test.** `Transfers.SeedsThatCostMuchToMoveStallNoShrink`, in `tests/scripted/transfers_test.cpp`, which is expected to fail.
