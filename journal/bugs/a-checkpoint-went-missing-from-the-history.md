# A checkpoint that had been reported went missing from the history

**How it showed.** Found by a tester of the promises. After a power cut just as `bellows checkpoint` had returned, the history had no such event, and `status` showed no checkpoint.
In the simulator (seed 40022831 of the harshest mix), the disk filled just after a suspension's checkpoint, and its event was never logged. Both checkpoints were on disk, and were resumed from.

**Cause.** The event was written, but nobody waited for it to be durable. So nobody learnt in time that the disk had refused it, either.

**Fix.** The history is synced after each checkpoint, before a client is answered or the job ends. If the disk refuses, the ledger carries the event.

**Cost.** One more sync for each checkpoint.

**Test.** `Checkpoints.APowerCutDoesNotTakeOneOutOfTheHistory`.
