# Both copies of a tile were on preemptible nodes, though the core had room

**How it showed.** `test_nodes_take_after_their_allocations` failed once on a busy machine. One extra owned eight tiles and the other four, and the second kept two of the first's.

**Cause.** Each stable node was given an equal part of the preemptible nodes' bytes. But copies cross racks, so only one of the two could take the larger extra's.

**Fix.** A stable node's part is at least what falls to it from the other racks, within the same bound of 1.5 even shares. A keeper that has too much passes on other copies first.

**Test.** `Keepers.PreemptibleNodesAreKeptOnOthersThoughOneRackHasMoreOfTheirTiles`.
