# Holders that had saved on, unreported, were not waited for

**How it showed.** An independent tester of the core found it. JOB was full for 35 s, and the job's nodes were cut off from the ledger. They went on saving. A newcomer took the role, ignored their beacons, and started from step 0.

**Cause.** Only beacons with the very save that the history named counted, and later saves had replaced that one.

**Fix.** Any whole save counts that is no older. A later one can be used only with the output before it, which waits in the nodes' arrears, and a node dropped those when it rejoined. It now brings them along with its copies.

**Wrong guess.** We thought that was all. But the recovery took the arrears from the first holder that came back, found no save whole, and threw their events away. It now waits with that until a save is whole or is given up.

**Cost.** Such a save cannot go [by way of JOB](a-lasting-partition-stopped-the-job-for-good.md), so the job waits until the network is mended.

**Test.** `LongPartition.HoldersThatHaveSavedOnUnreportedAreWaitedFor`.
