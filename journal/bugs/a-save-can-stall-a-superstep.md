# With no idle core, or little memory, a save can stall a superstep

Found by independent checks of the promises.

**How it showed.** With no idle core, a save added 5 to 10 s to a superstep, also when it fell overdue in a resize. A job with particles and little memory stalled for up to 12 s beside resizes, and for 3 s at a save with no resize.
One job stood for 7 s just after a shrink from 16 nodes to 3, on links of 8 Mbit/s. The cores were crowded in all of these.

**Cause.** A save copies every tile within one superstep, before its kernel overwrites it, and a copy that finds no memory waits for the scratch disk. The save's transfers then take the kernels' cores. The stall budget bounds neither.
The runs with particles and with thin links were not traced, nor run again since [needless spills](storing-a-frame-waits-for-a-spill.md) were removed.

**Still open.** The copies cannot be spread over supersteps, since a save is of one. The transfers could be held to the budget. But in the test below a save takes over 20 s from the kernels, and supersteps last 24 s.
At 2 s a superstep it would need over four minutes, where at most three of work are to be at risk, and saves come before stalls. That is arithmetic, and was not run. A core more than `--threads` on each node, and enough memory, avoid most of it. The cost is time alone.

**Test.** `Transfers.AnOverdueSaveStallsNoGrow`, in `tests/scripted/transfers_test.cpp`, which is expected to fail.
