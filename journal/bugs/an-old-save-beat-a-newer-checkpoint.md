# An old save was preferred to a far newer checkpoint

**How it showed.** Found by a tester of the core. One of two nodes was paused and lost. The other worked on alone, wrote a checkpoint of step 9,402, and died. The first woke, and the job went on from its copies of step 1.

**Cause.** A recovery took any save that was whole, and never compared it with the disk.

**Fix.** It takes a later checkpoint if no node was still keeping the save, or if more than three minutes of work lie between the two, as with a large `--save-every`. If that cannot be read, it still has the save.
A save that is only a little behind is still preferred, since one loss is promised to be made good from memory. The checkpoint stays on disk.

**Test.** `Absentees.OldCopiesThatComeBackDoNotUndoALaterCheckpoint` and `NorDoesASaveThatIsMinutesBehindIt`.

**Cost.** Such a recovery needs the disk, and waits for one that does not answer.
