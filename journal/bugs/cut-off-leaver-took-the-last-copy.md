# A leaver that heard nobody left with the last copy of a save

**How it showed.** In a job of three, the two nodes that shared a host lost power shortly before the third's deadline. The third had a copy
of every tile. It exited, saying that the job had its tiles elsewhere, and the job went back to step 0.

**Cause.** A leaver that heard nobody took that for a fault of its own link, and went by the last order that it had heard.

**Fix.** It now believes that only if the ledger is silent too, and the others could not all have failed as one host or one rack.
A leaver that reaches the ledger waits to read there that it has been counted as lost.

**Still open.** A leaver that reaches nothing at all cannot tell whether the node with its other copies has died or left since. It exits at
its deadline, as a second loss. Both cases look the same to it, so the only mend is that every such leaver stays until it is killed.

**Test.** `Exits.ALeaverThatReachesTheLedgerDoesNotTakeSilenceForItsOwnFault` and `Exits.ALeaverStaysIfAllWhoAreSilentShareAHostOrARack`.
`ExitsExpectedToFail.ALeaverThatReachesNothingStaysIfItsPartnerHasDiedSince` shows what stands.

**Cost.** A leaver that is cut off from the nodes in its last seconds is late by up to the time that its eviction takes. One that is cut off
together with the ledger, or from a job that is all on one other host or rack, stays until the cut heals.
