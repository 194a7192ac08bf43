# Beside faulty newcomers, a drain's commit can stall a superstep

**Still open.** Found by the simulator, in one of 20,000 [fresh seeds](../fresh-seeds.md) of the mix `newcomers`. It costs only time.

**How it shows.** The superstep in which a drain commits stalls for 2.7 s, where 2 are promised.

**Cause,** in seed 88119, which stalls for 3.3 s. A newcomer crawls at a quarter of its speed, and is twice found too slow for a drain. It is then made a keeper of copies, so it counts as working, though it owns no tile. The next drain gives it one.
`Pace::follower_of()` calls a receiver a newcomer only if it does not work, and the rule trusts every other receiver to set the pace. So a boundary waits for its 3.2 s kernel and 1.6 s more, where another node could have taken the tile. The first seed that showed this bug was never traced.

**Tried.** If a receiver with no tile counts as a newcomer too, the seed passes. But `Laggards::review()` gives less only to nodes that do not work, so the drain is planned onto the same node eight times more, until the crawl ends. A fix needs both, and was not made.

**Test.** Seed 88119 in `tests/sim/known-failures.txt`. Seed 702000659 showed it until [the early cut](../the-early-cut.md) changed its story, and is now among the regressions. Nothing was done about the stall.
