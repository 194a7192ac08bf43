# An old save was preferred to a far newer checkpoint

**How it showed.** Found by a tester of the core. One of two nodes was paused and lost. The other worked on alone, wrote a checkpoint of step 9,402, and died. The first woke, and the job went on from its copies of step 1.

**Cause.** A recovery took any save that was whole, and never compared it with the disk.

**Fix.** It takes a later checkpoint if no node was still keeping the save, or if more than three minutes of work lie between the two, as with a large `--save-every`. If that cannot be read, it still has the save.

**Still open.** A save that is less than three minutes behind a checkpoint is still preferred, since one loss is promised to be made good from memory. That work is done again, and the checkpoint stays on disk.
To keep both promises, every checkpoint would have to ride on a save with second copies, and be reported only after that. This has not been tried.

**Test.** `Absentees.OldCopiesThatComeBackDoNotUndoALaterCheckpoint` and `NorDoesASaveThatIsMinutesBehindIt`. `OpenBugs.NoRollbackGoesBehindACheckpoint` is expected to fail.

**Cost.** Such a recovery needs the disk, and waits for one that does not answer.
