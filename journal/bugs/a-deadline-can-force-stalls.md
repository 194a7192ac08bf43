# A deadline can force stalls of over 2 s

**How it showed.** Seven of nine nodes were asked back, and the two that stayed had one core each. They needed about 12 s of processor time for the tiles that they received, and 120 s hold only five or six of their supersteps.
Some took 3 to 7 s longer than at rest.

**Cause.** A leaver that is late is killed, so the deadline comes first. Once all of a drain, and a third of the deadline, no longer fit in the time that is left, nodes stop holding transfers back.
The same goes for a drain's save that finds no memory, and has to wait for the scratch disk.

**Still open.** The job says `to meet a deadline, supersteps may stall` once a node has used up its allowance, before that superstep ends. But several supersteps may then stall, where promise 5 speaks of one.
An allowance that held until the deadline was at risk was tried, and made a release late. The present rule errs the other way: it ignores what the drain has done already, so it gives up sooner than it must.
More notice, a spare core on each node, or more memory avoids it.

**Test.** `Stalls.ADeadlineThatLeavesNoTimeToSpareTheKernelsIsKept`, in `tests/scripted/stalls_test.cpp`, which is expected to fail for the stall. It does require the warning, and the release in time.
