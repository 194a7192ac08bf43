# A snapshot whose parts are spoilt after a later save is given up

**How it showed.** If the hidden folder of a half-made snapshot is deleted, or its parts rot, the job goes on without that snapshot. It says so, with a `snapshot_lost` event and a warning.

**Cause.** Saves may go ahead once a snapshot's parts are on disk. From then until the file is put together, usually seconds, the parts are the only copy of those cells.

**Still open.** A replay now takes the snapshot again if no later save has counted. After one has, the job would have to go back behind a confirmed save, to a checkpoint that may be gone.
Holding saves until the file is published would close the gap, but would leave the job without saves whenever the disk is slow. Neither was tried.

**Test.** `SnapshotsExpectedToFail.OneWhosePartsAreRemovedAfterALaterSaveIsStillWritten`, which is expected to fail.
