# A leaver that heard nobody left with the last copy of a save

**How it showed.** In a job of three, the two nodes that shared a host lost power shortly before the third's deadline. The third had a copy
of every tile. It exited, saying that the job had its tiles elsewhere, and the job went back to step 0. After a first mend the same still happened to a leaver that was cut off from everything, and whose partner died meanwhile.

**Cause.** A leaver that heard nobody took that for a fault of its own link, and went by the last order that it had heard.

**Fix.** It no longer guesses. It goes if the other holders say that they stay, or if the history in JOB shows that the job has since written its last save, or has gone on without it.
So that there is something to read while the ledger is away too, a job then writes its last save once a node has been silent for two thirds of the notice.

**Test.** `Exits.ALeaverThatReachesNothingStaysIfItsPartnerHasDiedSince`, `ALeaverThatReachesTheLedgerDoesNotTakeSilenceForItsOwnFault` and `ALeaverStaysIfAllWhoAreSilentShareAHostOrARack`.

**Cost.** A leaver that is cut off in its last seconds is late by up to the time that its eviction takes. [One that can learn nothing at all stays.](a-leaver-that-is-cut-off-stays.md) A long silence while the ledger is away costs a checkpoint.
