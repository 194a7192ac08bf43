# Leavers stay past their deadline if the save cannot be written

**How it showed.** All nodes were asked back while the store was full, or took 3 kB/s. They stayed for 136 s, until it was mended.
They also stay if the ledger is away and the coordinator has died, or a node that passes its orders on to others.

**Cause.** A leaver does not go with the last copy of a saved tile. In the first case there is nowhere to put it. In the second nobody can order the checkpoint, or not every node hears of it, and only the ledger can change that.

**Still open.** The first has no fix: either the nodes are late or saved work is lost. [The loss of any other node is mended](leavers-stayed-while-a-recovery-waited.md). For the rest, nodes would have to make a checkpoint with no coordinator and no agreement, which was not built.
If the scheduler kills the leavers, the job goes back to its last checkpoint. Give the ledger three members, and keep room on the store.

**Test.** `test_all_nodes_go_though_the_store_crawls` in `tests/known/test_breaches.py` and `OpenBugs.LeaversGoThoughTheCoordinatorAndTheLedgerAreGone`, which are expected to fail.
