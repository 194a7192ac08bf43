# A stopping job trusted a checkpoint that it had condemned

**How it showed.** A job found its newest checkpoint damaged, and went on from an older one. Then its coordinator died. When the job was later suspended, or
stopped by a fault, it wrote nothing, and named the step of the damaged checkpoint. All that it had saved since the older one was lost.

**Cause.** The new coordinator took the history's last `checkpoint` event for what was on disk. That step was beyond the save, so the save seemed not to need writing.

**Fix.** A job skips its last write only for a checkpoint that the present coordinator has itself seen onto the disk. And a rollback from disk, or an amendment,
now lowers the history's idea of the last checkpoint, so `status` names one that exists.

**Test.** `Stops.OneDoesNotTrustACheckpointThatWasCondemnedInAnEarlierTerm`.

**Cost.** After a change of coordinator, a stop for a fault may write a checkpoint that was not needed.
