# Leavers stay past their deadline if the save cannot be written

**How it showed.** All nodes were asked back while the store was full, or took 3 kB/s. They stayed for 136 s, until it was mended.
In another job the ledger was away and a third node had died. Two leavers that had both copies of a tile stayed for 410 s, and said why only in their own logs.

**Cause.** A leaver does not go with the last copy of a saved tile. In the first case there is nowhere to put it. In the second the disk works, but the job is waiting to recover, and writes nothing meanwhile.

**Still open.** The first has no fix: either the nodes are late or saved work is lost. The second was found too late to try one, which would be to write the save while the recovery waits.
If the scheduler kills the leavers, the job goes back to its last checkpoint. Give the ledger three members, and keep room on the store.

**Test.** `test_all_nodes_go_though_the_store_crawls` and `test_leavers_go_though_a_recovery_waits_for_the_ledger` in `tests/known/test_breaches.py`, which are expected to fail.
