# A node that had been found wrong resumed the job alone

**How it showed.** In the simulator, a newcomer was outvoted and retired. The job was later suspended, and resumed on that machine only. It finished with a wrong digest.

**Cause.** A name that had been in a dispute was given no tiles while there were other nodes. With none, it was given all, and nothing audits a node that works alone.

**Fix.** No recovery gives it tiles. If no other node comes within a failure timeout, the job suspends again, and says why.

**Test.** `Dispute.ANewcomerThatWasFoundWrongDoesNotResumeTheJobAlone`.

**Cost.** Availability: a machine that has been mended needs another name.
