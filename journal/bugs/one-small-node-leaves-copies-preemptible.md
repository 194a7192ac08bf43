# One small node left both copies of a tile on preemptible nodes

Found by a second reader of the promises, in the planner's code.

**How it showed.** Kestrel ran on two stable nodes, one of them small, and six preemptible ones. The six were killed together, and the job went back to its start in three runs of three, though the stable nodes had room between them.

**Cause.** `KeeperRules` asked that each stable node have room for an even share, and otherwise gave the rule up.

**Fix.** Where even shares do not fit, the stable nodes are filled to one level, each at most to its room. A host keeps none of its own tiles, nor does a rack if copies are to cross racks, so room there does not count. Layouts in which even shares fit are as before.
The same story then went on from memory in 24 runs of 24, with one rack and with two.

**Cost.** A save lasts as long as its busiest link, and the large stable nodes now take more. Preemption comes before racks, as promised, so some of these jobs no longer keep copies in two racks.
With `--saves-within-rack`, their preemptible nodes' copies go to whichever rack has room.

**A wrong guess.** That quotas would be enough. Racks can force a keeper past its quota, and in 15,000 random problems a small node got up to 1.5 times its room. Counting a byte past the room ten times more made that 1.3, which racks had caused before too.

**Test.** `Keepers.OneSmallStableNodeLeavesNoTileToThePreemptible`, `StableNodesOfAnySizesKeepThePreemptibleWithinTheirMemory`, and `test_one_small_node_leaves_no_tile_only_on_preemptible_nodes` on real processes.
