# A lost rack held the job and its leavers

Found by an independent tester who held a record of clients' requests against every promise.

**How it showed.** Of racks of 8 and 12 nodes, the larger lost its power. The job stood for 150 s, and so did its leavers, though the living had every tile. If three nodes of five crashed, with the coordinator, it stood for 34 s, where 6 are promised. The fault tests missed both: their nodes shared one space of process ids, and so saw each other's deaths.

**Cause.** Inventories travel up the tree, so those under a dead parent never arrived, and the detector put no parent out until the save was found. Without a majority, a refused connection counted only as a silence, since a firewall around the minority looks the same.

**Fix for the silence.** While stock is taken, members that do not answer become leaves of the tree. That alone left 55 s in the simulator, as the dead went one in each wait. So a silent rack goes as one without a majority too, once the living have listed the whole save.

**Fix for the crash.** A working member now lights its beacon as soon as it misses three of its parent's heartbeats. So if refusals have lasted 5.5 s, and no unheard member has a beacon, no firewall is the cause. If the living have the whole save, all who refuse then go in one write. The five nodes go on after 5.5 s.
The first attempt put them out one by one. Each eviction voided the inventories, which cost a round for each node.

**Cost.** A few more writes to the ledger, and beacons sooner and from more nodes.

**Still open: the last seconds.** With 12 of 20 crashed, the simulated job stands for 7.9 s if the coordinator is among them, and for 6 s if it is not, where 6 and 3 s are promised. The other side of a firewall cannot show life before it has missed its heartbeats. Not to wait for that would give the job to the smaller side.

**Tests.** `tests/scripted/refusals_test.cpp`, whose last test is expected to fail, `Everyday.TheLossOfTheLargerRackIsNotWaitedOut`, and `tests/faults/test_lost_racks.py`.
