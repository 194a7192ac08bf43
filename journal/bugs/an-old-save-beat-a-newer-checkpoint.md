# An old save was preferred to a far newer checkpoint

**How it showed.** Found by a test of the core. One of two nodes was paused and lost. The other worked on alone, wrote a checkpoint of step 9,402, and died. The first woke, and the job went on from its copies of step 1.

**Cause.** A recovery took any save that was whole, and never compared it with the disk.

**Fix.** It takes a later checkpoint if no node was still keeping the save, or if more than three minutes of work lie between the two, as with a large `--save-every`. If that cannot be read, it still has the save.

Later, every checkpoint of a job at rest was made to bring a save of the same superstep with it, and to be reported after that save. So one loss goes back to no earlier than the checkpoint, and is still made good from memory.
The checkpoint waits for the second copies for a third of its interval, and 30 s at most.
At first that made checkpoints fail on nodes with no room for another save, as a test found. So a checkpoint whose save has failed does without. The next one tries again, since another test saw one brief fault end such saves for good. After two failures in a row, checkpoints bring none until a save has succeeded.
Another found that on links of 20 Mbit/s, with a large `--save-every`, checkpoints took 31 s and then 70 to 80 s, where each had taken 1 s: each waited for the rest of the last one's save, and then in vain for its own.
So under `--save-every` a checkpoint brings no save if the last took over 30 s, and such a save is given up if it is still under way when the next checkpoint is wanted.

**Still open.** A checkpoint that is made during a resize or a release, or while saves fail or crawl, can still be up to three minutes ahead of the save, which one loss then goes back to.
So can one that is made after two saves in a row have failed, until the next is due: a third failure could have a node retired, for a save that nobody had asked for.
That costs time, and nothing that was confirmed: the checkpoint stays on disk until a further one is durable, a resume or a second loss goes on from it, and the supersteps come out the same.

It cannot be mended without breaking another promise. While no save can be made, either the checkpoint is held back, and checkpoints no longer go on amid resizes and sick nodes. Or it is reported, and one loss either goes back behind it or needs the disk.
The last was tried, on 1,500 seeds of the simulator, with a save beside every checkpoint outside a drain:

| | Rollbacks from memory | Of those, behind a checkpoint | Single losses that needed the disk |
|---|---|---|---|
| before | 438 | 59 | 0 |
| a save with each checkpoint | 440 | 21 | 0 |
| and always the further of the two | 421 | 0 | 14 |

The last row was not kept. Those recoveries would read the whole state while leavers wait, or beside a sick mount, and would stand for as long as the disk hangs, though the nodes have all that is needed.

The three minutes are also only an estimate, from the length of the last superstep. So one loss can be made good from a checkpoint that is a little less far ahead, which needs the disk but loses less (seed 40027690, in `tests/sim/known-failures.txt`).

**Test.** `Absentees.OldCopiesThatComeBackDoNotUndoALaterCheckpoint` and `NorDoesASaveThatIsMinutesBehindIt`; `Checkpoints.OneLossDoesNotGoBackBehindOne`, `OneIsNotHeldForLongByASaveThatCrawls` and `OnlyTheFirstWaitsForASaveThatCrawls`; `FullScratch.CheckpointsDoWithoutASaveThatDoesNotFit`; `ScratchThatMends.TheNextCheckpointBringsASaveAgain`.
`OpenBugs.NoRollbackGoesBehindACheckpointThatWasMadeInADrain` and `ScratchThatMendsExpectedToFail.ItDoesSoAfterTwoFailuresToo` are expected to fail.

**Cost.** A recovery that takes the checkpoint needs the disk, and waits for one that does not answer. Each checkpoint costs a save, beyond `--save-every` and `--save-budget`, and can be reported up to 30 s later. Under `--save-every`, after one slow save, checkpoints bring none until a save has been quick or another node coordinates. Without it, a checkpoint still waits for the save under way. A second try that fails delays its checkpoint by about 2 s, and counts against the node like any failed save.
