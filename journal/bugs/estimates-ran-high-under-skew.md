# A release's estimate was a third too high under a skewed load

**How it showed.** In the simulator a skewed job doubled, and then gave back 25 of its 64 nodes. That took 16 s, and in five runs of eight the estimate was 20 to 22 s.
Where four nodes shared a link, 48 leavers took 64 s against an estimate of 81. And one drain took 32 s in place of 21.

**Cause.** A survivor that owned few bytes was expected to receive many, though its few tiles were the costly ones. What a save loses at its start and to stragglers was charged in full to seeds
that were far fewer, and on shared links it was multiplied by seven. The slow drain had been planned just before a boundary, and announced just after it. It counted on seeding tiles before they were computed, when some already had been.

**Fix.** Survivors are expected to receive by the time that they have to spare. A save's losses are charged in proportion, and only once. A resize's age counts from when the nodes are told of it.
The skewed estimates are now 1 to 16% high.

**Test.** `Estimate.IsAsGoodAfterAGrow`, `Estimate.OfARunningJobIsGoodToAQuarter` and `SharedLinks`, in `tests/scale/estimate_test.cpp`.
