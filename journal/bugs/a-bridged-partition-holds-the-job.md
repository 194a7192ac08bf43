# A partition that the coordinator bridges holds the job for minutes

**Still open.** An independent tester of partitions found it, in four runs of five, on 12 and 20 nodes. It did not show on 5 or 9.

**How it shows.** A third of the nodes cannot reach the rest, but all reach the coordinator. The job stands for 120 s with no warning, then puts out living holders and waits for them. One run had no superstep for 264 s. The save was kept.

**Likely cause, only read.** Some nodes have their parent in the tree across the cut, so their inventories never come. A recovery bypasses only nodes that do not answer the coordinator, and `Detector::may_put_out()` waits 120 s in each round.

**Not tried.** To bypass any node of which a child complains.

**Test.** `OpenLinkBugs.APartitionThatTheCoordinatorBridgesHoldsTheJobNoLongerThanAWholeOne` is expected to fail.
