# A snapshot was written, but never reported

**How it showed.** The disk refused the history for a while, and the coordinator died meanwhile. The snapshots of that time were whole and in the movie,
but had no `snapshot` event, so a script that follows the events would pass them by.

**Cause.** The event waited in the coordinator's memory, and reached the ledger only with the next save or decision. The other nodes had heard that the snapshot was done,
and its hidden folder had been removed, so no successor reported it.

**Fix.** The folder stays, and no node hears that the snapshot is done, until its event is on disk or [every working node holds it](output-on-a-full-disk-stops-saves.md).
A successor that lacks the event makes the snapshot again. Whatever would report one twice is dropped as it is written to the history.

**Test.** `Snapshots.OneIsReportedThoughItsCoordinatorDiesWhileTheHistoryFails`, `OneIsReportedThoughTheLedgerIsAwayToo` and `OneIsReportedThoughItsCoordinatorDiesAsItIsPublished`.

**Cost.** The history is synced after each snapshot.
