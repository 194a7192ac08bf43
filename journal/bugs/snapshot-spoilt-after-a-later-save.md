# A snapshot whose parts were spoilt after a later save was given up

**How it showed.** If the hidden folder of a half-made snapshot was deleted, or its parts rotted, the job went on without that snapshot. If a node was lost just then, it did not even say so.

**Cause.** Saves went ahead once a snapshot's parts were on disk. From then until the file was put together, usually seconds, the parts were the only copy of those cells.

**Fix.** Owners keep their cells until the file is published, and write the parts again if those are spoilt. And a later save waits for the file, so that if an owner is lost as well, the rollback comes by that superstep again.
A snapshot that was under way at a rollback, and has vanished, is named by a `snapshot_lost` event.

**The second scene.** Saves stop waiting 45 s after the snapshot was taken, or as soon as a node is to leave. If the disk then destroyed the parts, and an owner went before they were written again, nobody had the cells.
To wait for longer would make leavers late, and to replay from a checkpoint would give up a reported save.

**The second fix.** A snapshot whose file the disk refuses, or that is 22 s old, has its cells kept on two nodes that stay (`SecondCopies`). A second copy is an *extra* that is fetched and held, and only written if the parts are spoilt.
Such a snapshot carries its layout with it and outlives an era, as a checkpoint does. A second copy of *every* snapshot had been rejected for its traffic, up to a save's for each; making it only for those in trouble costs a healthy job nothing, and needed no new message.

**What is left is a limit.** A disk that destroys synced parts within the few seconds between a release and an untroubled snapshot's file could as well destroy the finished file. So could one that does it as both holders die. `snapshot_lost` then names the file.

**Test.** `Snapshots.OneWhosePartsAreRemovedAfterALaterSaveIsStillWritten`, `SoIsOneWhosePartRots`, `OneWhosePartsAreRemovedAsAnOwnerDiesIsStillWritten`, `AFileThatTheDiskRefusesHoldsUpNoLeaver` and `AFileThatTheDiskRefusesPutsNoMoreThanThreeMinutesAtRisk`.
For the second fix: `OneWhosePartsAreRemovedAfterALaterSaveOutlivesAnOwner`, which was the expected failure, and the two after it.

**Cost.** The cells are held for longer, within the same bound, so a job whose snapshots are large waits for the file and not only for the parts. A save that follows a snapshot counts up to 45 s later. So that no more than three minutes of work are at risk even then, a job that has taken a snapshot begins a save at least every 135 s. `Writing`, `PartReport` and `Order` have new fields.
