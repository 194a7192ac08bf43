# A snapshot was written, but never reported

**How it showed.** The disk refused the history for a while, and the coordinator died meanwhile. The snapshots of that time were whole and in the movie,
but had no `snapshot` event, so a script that follows the events would pass them by.

**Cause.** The event waited in the coordinator's memory, and reached the ledger only with the next save or decision. The other nodes had heard that the snapshot was done,
and its hidden folder had been removed, so no successor reported it.

**Fix.** When the history refuses a snapshot's event, the coordinator writes it to the ledger at once, and a successor takes it from there.

**Still open.** The event is still missing if the coordinator dies before either has it: within that one write, or with the ledger away too. The ledger also keeps only the last 100 such events.
A successor could report every snapshot that the history lacks, but one that cannot read the history would then report some twice. That was not tried.

**Test.** `Snapshots.OneIsReportedThoughItsCoordinatorDiesWhileTheHistoryFails`, and `SnapshotsExpectedToFail.OneIsReportedThoughTheLedgerIsAwayToo` for what stands.

**Cost.** Up to one write to the ledger for each snapshot, while the history fails.
