# A deadline can force stalls of over 2 s

**How it showed.** Seven of nine nodes were asked back, and the two that stayed had one core each. They needed about 12 s of processor time for the tiles that they received, and 120 s hold only six of their supersteps.
Two of those took 3 s longer than at rest.

**Cause.** A leaver that is late is killed, so the deadline comes first. Once the rest of a drain, two supersteps and a third of the deadline no longer fit in the time that is left, nodes stop [holding transfers back](moving-bytes-stalls-supersteps.md).
The same goes for [a drain's save that finds no memory](a-save-that-spills-stalls-a-shrink.md), and has to wait for the scratch disk.

**Still open.** The job says `to meet a deadline, supersteps may stall` while most of the budget is still left. But several supersteps may then stall, where promise 5 speaks of one.
Sparing the kernels for longer was tried on that job. With only the third of the deadline in hand, the seeds came a superstep later, the job had to stand still for 17 to 19 s, and the release took 87 to 102 s in place of 76.
Sparing them to the end made it late. More notice, a spare core on each node, or more memory avoids it.
A drain that is being slowed can also look late by its rate so far. The job then says `may be late` and writes its save to disk for nothing: that was said in 233 of 1,500 simulated drains with busy cores, and in 209 with no slowing.

**Test.** `Transfers.NoDeadlineForcesAStall`, in `tests/scripted/transfers_test.cpp`, is expected to fail. `ADeadlineThatLeavesNoTimeToSpareTheKernelsIsKeptAndSaysSoFirst`, beside it, requires the warning, and the release in time.
