# A short partition cost the save, though no node died

**How it showed.** Two nodes of five, with both copies of a tile, were cut off for 20 s. The other three went back to the last checkpoint, or to step 0.
In the simulator the save was also lost just as a partition healed, when all but one of the far side had answered.
And on real processes, a newcomer took over a wiped ledger while the others were paused for 19 s, and went back to a checkpoint at once.

**Cause.** A coordinator that heard a majority took every silence for a death. And once a healing link had given it a majority, it gave no more time to the last node.

**Fix.** The majority still puts silent nodes out, but they [come back with their copies](an-eviction-landed-as-the-other-holder-died.md), and a recovery that lacks a tile warns and waits for them.
It waits for as long as the work since the last checkpoint took, from two failure timeouts up to 120 s, but [after the first 60 s](a-short-notice-ended-the-wait-for-the-save.md) not into a leaver's last moments.
A leaver would not come back, so one that may have the only copy is not put out meanwhile. Nodes that only the history remembers are waited for too. After a link heals, every node gets a failure timeout to answer.

**What remains.** No wait can cover every partition, since the job must also outlive a real loss. Until a node is back, a cut looks the same as its death, so whenever the wait ends some cut lasts longer. To wait for good would need an operator after every real loss of two nodes.
[Leavers now come back too.](a-leaver-that-was-counted-as-lost-took-its-copies-along.md) A `suspend`, and a deadline that is shorter than the job's own, wait as long as the recovery does: to end the wait for them would give up the save.
In two runs of the simulator's harshest mix, a cut of 48 s and one of 175 s outlasted the wait, and the save was lost (seeds 23005171 and 23003234). In the first, the simulator's check had miscounted the majority, by giving a vote to a node that was known to be dead. In the second, the job counted a node that answered over a crawling link, which the check does not grant.

**Test.** `LastCopy.AMajorityWaitsForTheOnlyCopiesToComeBack` and the three after it, `ANewcomerThatTakesOverAnEmptyLedgerWaitsForTheOthers`, and `test_the_larger_side_waits_for_the_only_copies_of_the_save`.
Those of `LongPartition` require the bounded wait, the fall back and the exact answer. The bound now holds only for nodes that [show no life in JOB](living-holders-were-given-up.md).

**Cost.** When both holders of a tile really die, the job stands idle for that long before it goes back to its checkpoint. It is two failure timeouts if their machines refuse connections,
and nothing if they are restarted, or ran on the coordinator's machine. A longer partition still counts as two losses. `Departure` has a new field.

**The rest of the fix.** Holders that can write to JOB or the ledger [are waited for without a bound](living-holders-were-given-up.md). One that reaches neither, or stays paused, cannot be told from a dead one, and [counts as lost](../../docs/limits.md#3-nodes-that-stay-out-of-reach-are-lost-and-two-losses-go-back-to-the-checkpoint).
