# Five gaps in the rule of the second place

An independent tester of the saves found these on real processes, in [the change](../the-second-place.md) that had just been made.

## A coordinator with no ledger wrote nothing

**How it showed.** The ledger died, all nodes were told to end, and were killed 30 s later. They reported saves until then, and the job went back to step 0. With the coordinator dead too, the save was written.

**Cause.** Nodes write unasked only if they hear no coordinator. And the coordinator wrote early only for a suspension, which it cannot record without a ledger.

**Fix.** While the ledger is away and every working member is leaving or silent, the kept save is written at once, and saves are reported only from the disk.

**Test.** `ShortOfTime.ACoordinatorWithNoLedgerHasTheSaveWrittenOnceAllAreToldToEnd`.

## A rollback forgot that the order had been open

**How it showed.** The loop got one owner killed. The recovery went back to the kept cut, and reported it from memory, while all the other owners were still in that call. They died 2 s later.

**Cause.** The loop counted as a fault only for 2 s after the last open order.

**Fix.** It counts until the job has passed the horizon of the order that was broken off.

**Test.** `OpenOrders.ARollbackReportsNoSaveFromMemoryWhileOwnersMayStillBeInTheLoop`.

## A job that was killed could not be exported

**How it showed.** Supersteps were short, and an iteration had 997 of them. No checkpoint was ever made at an iteration's end, whatever `--checkpoint-every` said.

**Cause.** Each writing of the kept save put the periodic checkpoint off, and displaced any older one.

**Fix.** Those writings no longer put it off. And once the reported save is on disk, every other one is an ordinary checkpoint, which waits up to 30 s for an iteration's end, unless the last such wait was in vain. Orders are closed during that wait. With every one so, `OpenOrders.AnIterationMayHaveChapters` met too many boundaries.
With `--save-every` nothing waits, so a checkpoint that can be exported is soon displaced there: suspend such a job, or export it while it runs.

**Test.** `SingleFaults.WritingsOfTheSaveDoNotPutOffThePeriodicCheckpoint`. The wait for an iteration's end was checked only by the tester's script.

## Nodes wrote the save before the one that was reported

**How it showed.** The coordinator and the ledger died just after a `saved` event, and the other nodes were ended. They wrote the save before it, though they held both.

**Cause.** Nodes hear that a save is kept only once its event is synced.

**Fix.** A node that writes unasked first reads the last `saved` step from the history.

**Test.** `ShortOfTime.TheyWriteASaveThatWasReportedBeforeTheyHeardToKeepIt`.

## A waiting export stopped all reports

**How it showed.** On uneven racks, no save was reported for as long as an export waited for an iteration's end.

**Cause.** Writings of the kept save gave way to it without limit, so that it would not miss its boundary.

**Fix.** They only pause, for twenty times what one takes and 30 s at most. The export can now miss an iteration's end, and then waits for the next.

**Test.** It was checked only by the tester's script.
