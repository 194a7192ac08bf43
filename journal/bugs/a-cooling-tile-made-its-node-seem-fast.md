# One costly tile made its node seem three times as fast

**How it showed.** 31 equal nodes shrank to 5. One survivor was given twice its share, and supersteps took 42 s in place of 23. In a deeper shrink all 52 leavers were late.

**Cause.** A costly tile had a node to itself. When its measured cost came down, the cost model took that for a change in the node, and planned the drain on that speed.

**Fix.** A node's speed is no longer learned from fewer than four tiles whose own cost is unknown. Under any other wrong estimate lies [the last resort](a-release-needed-supersteps.md), which keeps the deadline but not the 2 s.

**Test.** `CostModel.ALoneTileThatCoolsDoesNotMakeItsNodeFast`.

**Cost.** A slow node with fewer than four tiles is recognised only once some of them have moved.
