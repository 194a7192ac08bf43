# One call that hung on a full disk stopped all checkpoints

**How it showed.** In the simulator, a job that was suspending never wrote its checkpoint, though the disk had long had room again. Its leaver stayed for good.

**Cause.** When a checkpoint finds no room, the coordinator deletes an older one, and no checkpoint began until that call had returned. It had hung.

**Fix.** The call is waited for a minute at most.

**Test.** `Checkpoints.ACleanUpThatHangsDoesNotStopThem`.
