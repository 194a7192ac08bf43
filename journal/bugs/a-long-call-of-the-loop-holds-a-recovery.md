# A long call of the time loop holds up a recovery

**How it shows.** Found by an independent tester of the saves. Supersteps are short, each node has one thread, and the loop once works for 70 s. A node that is killed meanwhile is followed by no rollback and no repair until that call returns.
If it never does, the job stays `recovering`, and leavers stay too. The last reported save [is on disk](a-killed-loop-takes-every-node.md), so it is not lost.

**Cause.** Under an open order, `ProcessWorld::call_as_loop()` parks a compute thread of every owner until the decision returns, and the next era's restore needs that pool.

**Still open.** The thread would have to stop waiting when its era ends, while the call still uses what is on its stack. That was not tried. Nodes of two threads or more recover in time.

**Test.** None yet.
