# A new coordinator waited for a node that was lost long before

**How it showed.** Found by the check of the promises. Both holders of a tile were killed, and one was the coordinator. The job stood idle for 63 s, waiting for a node that had been lost before the last save.

**Cause.** [Such waits were ended](an-old-loss-holds-up-a-later-recovery.md) only as the next recovery began, by a coordinator that knew of the newer save. A successor does not.

**Fix.** They are struck from the record as soon as a newer save has been reported.

**Test.** `Absentees.OneThatWasLostBeforeTheLastSaveIsNotAwaitedByASuccessor`.

**Cost.** One more write to the ledger after a loss.
