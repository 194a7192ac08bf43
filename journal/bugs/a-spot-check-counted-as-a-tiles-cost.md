# A spot check counted as a tile's cost

**Found by** a developer, in a stream of reclaims. The cause was found from the planner's inputs in real runs.

**How it showed.** A skewed job of 64 nodes ran at 5.2 to 5.5 s a superstep where 4 s is even, and no balancing began. Later, a node with two tiles of 2.2 s was given a third.

**Cause.** A kernel's time included the rehearsals of its spot check. A tile of 2.1 s was first timed at 6.8 s, and its average then fell with every superstep.
On a node with few tiles the cost model took that for the node getting faster, and showed it as 1.77 times as fast as the rest. So the planner overloaded it, and saw nothing to balance.
We had suspected `limit_overlap()`, wrongly.

**Fix.** Each thread counts its time in checks, and `KernelServer` takes that off what it reports for the tile. The job now rests at 4.1 to 4.3 s.

**Test.** `CheckCosts.AreNoPartOfWhatATileIsTakenToCost`.
