# The snapshot at the step of an amendment could vanish without a word

**How it showed.** A job was suspended at a superstep whose snapshot was not yet written, amended, and resumed. A node was lost a moment later.
The job finished, and that snapshot was neither on the disk nor in the movie. There was no `snapshot_lost`. Three of some ninety runs under random disk faults showed it.

**Cause.** The new program takes the snapshot that the old one still owed, but the snapshot keeps the number of the program that asked for it. After each loss the coordinator
deletes half-made snapshots of earlier programs, and it went by that number. A later save had counted, so no replay came by that superstep again.

**Fix.** A half-made snapshot now also says which program took it, and only that decides whether it is deleted.

**Test.** `Snapshots.OneThatIsOwedAtTheStepOfAnAmendmentOutlivesALoss`.

**Cost.** A snapshot's manifest fills in one field that it had left empty.
