# A snapshot whose parts were spoilt after a later save was given up

**How it showed.** If the hidden folder of a half-made snapshot was deleted, or its parts rotted, the job went on without that snapshot. If a node was lost just then, it did not even say so.

**Cause.** Saves may go ahead once a snapshot's parts are on disk. From then until the file was put together, usually seconds, the parts were the only copy of those cells.

**Fix.** Owners keep their cells until the file is published, and write the parts again if those are spoilt. A snapshot that was under way at a rollback, and has vanished, is named by a `snapshot_lost` event.

**Still open.** It takes two faults now: the parts are spoilt, and before they are written again an owner leaves or the job rolls back. Nobody then has the cells.
To hold saves until the file is published would close that, but would leave the job without saves for as long as the disk refuses the file, and one lost save costs more than one lost picture.

**Test.** `Snapshots.OneWhosePartsAreRemovedAfterALaterSaveIsStillWritten` and `SoIsOneWhosePartRots`. `SnapshotsExpectedToFail.OneWhosePartsAreRemovedAsAnOwnerDiesIsStillWritten` shows what stands.

**Cost.** The cells are held for longer, within the same bound, so a job whose snapshots are large waits for the file and not only for the parts. `Writing`, `PartReport` and `Order` have new fields.
