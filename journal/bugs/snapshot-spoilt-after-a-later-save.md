# A snapshot whose parts were spoilt after a later save was given up

**How it showed.** If the hidden folder of a half-made snapshot was deleted, or its parts rotted, the job went on without that snapshot. If a node was lost just then, it did not even say so.

**Cause.** Saves went ahead once a snapshot's parts were on disk. From then until the file was put together, usually seconds, the parts were the only copy of those cells.

**Fix.** Owners keep their cells until the file is published, and write the parts again if those are spoilt. And a later save waits for the file, so that if an owner is lost as well, the rollback comes by that superstep again.
A snapshot that was under way at a rollback, and has vanished, is named by a `snapshot_lost` event.

**What remains.** Saves stop waiting 45 s after the snapshot was taken, or as soon as a node is to leave. If the disk then destroys the parts that it had made durable, and an owner goes before they are written again, nobody has the cells.
No mend is left that breaks no promise. To wait for longer would make leavers late, or leave the job without saves, for as long as the disk refuses the file. To replay from a checkpoint would take the job back behind a save that it has reported.
The snapshot has been reported to nobody by then, and such a disk could as well have destroyed the finished file.

**Test.** `Snapshots.OneWhosePartsAreRemovedAfterALaterSaveIsStillWritten`, `SoIsOneWhosePartRots`, `OneWhosePartsAreRemovedAsAnOwnerDiesIsStillWritten`, `AFileThatTheDiskRefusesHoldsUpNoLeaver` and `AFileThatTheDiskRefusesPutsNoMoreThanThreeMinutesAtRisk`.
`DestroyedSnapshot.IsNamedIfItIsGivenUpAndCostsNothingElse` has the scene that remains.

**Cost.** The cells are held for longer, within the same bound, so a job whose snapshots are large waits for the file and not only for the parts. A save that follows a snapshot counts up to 45 s later. So that no more than three minutes of work are at risk even then, a job that has taken a snapshot begins a save at least every 135 s. `Writing`, `PartReport` and `Order` have new fields.

**Still open** for that scene: `SnapshotsExpectedToFail.OneWhosePartsAreRemovedAfterALaterSaveOutlivesAnOwner`. A second copy of each pending snapshot in another node's memory would survive this scene. It costs up to a save's traffic for every snapshot, to guard against two faults at once, and was not built.
