# On full links, a handover can stall a superstep for just over 2 s

**Still open.** Found by the simulator, when a new bound on a keeper's load changed an old seed's story. It costs only time.

**How it shows.** Four of 14 nodes, with the coordinator, are asked back within 2 s, while the first save is being copied. One superstep stalls for 2.15 s, with no fault.

**Cause.** Copies and seeds fill the links, so a hop in the tree takes up to 0.35 s. The role then changes hands in the middle of the superstep, and the successor gathers its tallies afresh over a new tree.

| Seconds into the superstep | |
|---|---|
| 0.67 | The order has reached every working node |
| 1.54 | The ledger names the successor |
| 1.70 | The last tally reaches the old coordinator, too late to be used |
| 2.30 | The new record has gone down two levels |
| 2.80 | The same tallies have come up again |

So the handover adds 1.1 s to a superstep that the full links had made a second too long.

**Not tried.** The old coordinator could pass on a total that is completed after it has left the role, or hand over only as a superstep begins. Either changes every handover, and needs long campaigns.

**Test.** Seed 33178 of the mix `newcomers`, in `tests/sim/known-failures.txt`.
