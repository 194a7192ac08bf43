# A leaver that came back went with the last copy

**How it showed.** A test of [the fix that brings such leavers back](a-leaver-that-was-counted-as-lost-took-its-copies-along.md) cut a node off, sent it SIGTERM, and killed its partner. The leaver rightly stayed past its deadline, and the job waited for it.
When the cut healed, the job still went back to its start, in three ways:

1. The leaver was taken back, and exited a second later, before its copies were repaired or on disk.
2. The job was waiting for a further node too. It took the leaver back, and at once released it with the only copies.
3. The ledger was away just then. The leaver heard from its peers that it was out, and exited after a failure timeout.

**Cause.** 1. It had read in the history that it was lost, and took the next restore, which rested on its own copies, to mean that the job did without it.
2. The wait for absent nodes ends in time for a leaver's deadline, and this leaver's had passed. 3. Its time as a reserve ran out whether or not it could offer its copies, for which it needed the ledger.

**Fix.** 1. What a leaver has read counts for one era, and `joined` undoes `lost`. 2. A leaver that came back too late to go on time does not end the wait.
3. While the job takes stock, a reserve goes only by the rule for any leaver that has not been released. It offers its copies even if it cannot read the ledger.

**Test.** `Exits.ALeaverThatIsTakenBackStaysUntilItsCopiesAreElsewhere`, `ALeaverThatComesBackDoesNotEndTheWaitForTheOthers`, and `ALeaverStaysWhileTheLedgerKeepsItFromComingBack`.

**Cost.** Such a leaver is later still: by the rest of the job's wait, or for as long as the ledger is away, and at most three minutes more.
