# One small node can leave both copies of a tile on preemptible nodes

**Still open.** Found by a second reader of the promises, in the planner's code. It has not been run on real processes.

**How it shows.** Eight stable nodes have room between them for the copies of 24 preemptible ones, but one of the eight is small. Some tiles are then kept on preemptible nodes alone, so one preemption can go back to a checkpoint.

**Cause.** `KeeperRules::can_avoid_preemptible` asks that each stable node have room for an even share, and otherwise gives the rule up. Shares would have to follow each node's memory. That has not been tried.

**Test.** `Keepers.OneSmallStableNodeLeavesNoTileToThePreemptible`, which is expected to fail.
