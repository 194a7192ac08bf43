# Beside faulty newcomers, a drain's commit can stall a superstep

**Still open.** Found by the simulator, in one of 20,000 [fresh seeds](../fresh-seeds.md) of the mix `newcomers`. It costs only time.

**How it shows.** The superstep in which a drain commits stalls for 2.7 s, where 2 are promised.

**Cause.** Not traced.

**Test.** Seed 702000659 in `tests/sim/known-failures.txt`.
