# Balancing left preemptible nodes idle, or far too full

**Found by** a developer, from the planner's inputs in a stream of reclaims.

**How it showed.** The job stayed at 4.9 s a superstep for 100 s, where 4.4 s is even, and every plan moved nothing. Later, one plan gave seven preemptible nodes 54 to 70 tiles each, where 45 were allowed.

**Causes.** Beside drains, only overloaded nodes give tiles.

- A preemptible node that was full of cheap tiles had time to spare and no room. A costly tile would have filled it, but those moved only off a node that they alone overloaded.
- When one did take such a node past its bytes, its cheap tiles were frozen, so the plan failed. The next try had no limit at all.

**Fix.** A node that has no room for enough small tiles gets a bulky one from a node that has. And one that is past its bytes gives small ones away. The same inputs now give 4.5 s, and at most 47 tiles.

**Test.** `Preemptibles.ThatAreFullOfCheapTilesAreGivenCostlyOnes`.
