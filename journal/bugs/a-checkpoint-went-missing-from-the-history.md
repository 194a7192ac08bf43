# A checkpoint that had been reported went missing from the history

**How it showed.** Found by a test of the promises. After a power cut just as `bellows checkpoint` had returned, the history had no such event, and `status` showed no checkpoint.
The checkpoint was on disk, and was resumed from.

**Cause.** The event was written, but nobody waited for it to be durable. So nobody learnt in time that the disk had refused it, either.

**Fix.** The history is synced after each checkpoint, before a client is answered or the job ends. If the disk refuses, the ledger carries the event.

**A second cause.** In the simulator (seed 40022831 of the harshest mix), the disk filled just as a suspension's checkpoint was to be logged, and the resume did not log it either.
That job had been resumed before, by a clock that was two minutes behind. A successor told by their times which of the ledger's events the history had, so this one seems to have looked old.
[Events now have numbers](../event-numbers.md), and no times are compared.

**Cost.** One more sync for each checkpoint.

**Test.** `Checkpoints.APowerCutDoesNotTakeOneOutOfTheHistory`, and `NotYetLogged.*` in `tests/unit/protocol/chronicle_test.cpp`. The seed had stopped showing it before the fix.
