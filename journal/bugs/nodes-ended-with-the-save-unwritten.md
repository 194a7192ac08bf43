# Nodes with no coordinator ended with the save unwritten

**How it showed.** An independent tester of the saves failed the first machine of a core that had been submitted with `--together`. It had the ledger and the coordinator.
Slurm gave the two other nodes 30 s. They had the whole save between them and wrote nothing, so the job went on from step 0.

**Cause.** Only a coordinator had anything written, and without a ledger no node can become one.

**Fix.** A node that is told to end, and hears no coordinator for 3 s, writes its copies of the kept save. The one that finds every tile written [publishes the checkpoint](../the-second-place.md#when-time-is-short).
The job must [still be submitted again](one-allocation-ends-with-its-first-machine.md).

**Cost.** Each node writes both its shares, since it cannot know who else lives. A leaver that is only cut off writes a part in vain, which the next checkpoint deletes.

**Test.** `ShortOfTime.NodesWithNoCoordinatorAndNoLedgerWriteTheSaveUnasked`.
