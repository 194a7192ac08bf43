# A node that could reach nobody gave up everybody's save

**How it showed.** The machine with the ledger and one node was cut off for 45 s. That node evicted the other four, and went back to step 0. So did a node that was granted
while the whole job was paused. The others came back with the whole save, found that they were out, and dropped it.

**Cause.** A coordinator without a majority gave its verdicts after two timeouts, on the ground that the others would have replaced it by then. They cannot if they are paused, or have no ledger.

**Fix.** Without a majority, a verdict is given only if the nodes that do answer hold the whole save, or it is on disk. Otherwise the job warns, and waits 120 s more.

**Test.** `LastCopy.ANodeThatIsCutOffWithTheLedgerWaitsForTheOthers` and `ANewcomerWaitsForAJobThatIsPaused`. `TheLossOfMostNodesNeedsNoOperator` shows that the wait ends.

**Cost.** When half the nodes or more really die, the job stands idle for up to 150 s, where it took 2 s after crashes and 23 s after silences. There is no wait if they ran on the coordinator's machine,
or are restarted on their own. A partition or a pause that outlasts the wait still costs the save, and counts as two losses. [A majority waits too](a-majority-gave-up-the-save.md).
