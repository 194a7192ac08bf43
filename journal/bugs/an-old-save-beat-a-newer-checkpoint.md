# An old save was preferred to a far newer checkpoint

**How it showed.** Found by a test of the core. One of two nodes was paused and lost. The other worked on alone, wrote a checkpoint of step 9,402, and died. The first woke, and the job went on from its copies of step 1.

**Cause.** A recovery took any save that was whole, and never compared it with the disk.

**Fix.** It takes a later checkpoint if no node was still keeping the save, or if more than three minutes of work lie between the two, as with a large `--save-every`. If that cannot be read, it still has the save.

Later, every checkpoint of a job at rest was made to bring a save of the same superstep with it, and to be reported after that save. So one loss goes back to no earlier than the checkpoint, and is still made good from memory.
The checkpoint waits for the second copies for a third of its interval, and 30 s at most.
At first that made checkpoints fail on nodes with no room for another save, as a test found. So a checkpoint whose save has failed does without. The next one tries again, since another test saw one brief fault end such saves for good. After two failures in a row, checkpoints bring none until a save has succeeded.
Another found that on links of 20 Mbit/s, with a large `--save-every`, checkpoints took 31 s and then 70 to 80 s, where each had taken 1 s: each waited for the rest of the last one's save, and then in vain for its own.
So under `--save-every` a checkpoint brings no save if the last took over 30 s, and such a save is given up if it is still under way when the next checkpoint is wanted.

A checkpoint that is made during a resize or a release, or while saves fail or crawl, brings no save. One loss then went back up to three minutes behind it.
That lost nothing confirmed, since the checkpoint stayed on disk, but it wasted the work. To take always the further of the two was tried, on 1,500 seeds:

| | Rollbacks from memory | Of those, behind a checkpoint | Single losses that needed the disk |
|---|---|---|---|
| before | 438 | 59 | 0 |
| a save with each checkpoint | 440 | 21 | 0 |
| and always the further of the two | 421 | 0 | 14 |

The last row was not kept. Those recoveries would read the whole state while leavers wait, or beside a sick mount, and would stand for as long as the disk hangs, though the nodes have all that is needed.

We concluded that this could not be mended without breaking another promise. That was wrong: the two objections are to an unbounded wait and to a needless one, and each has a price that the job knows.

- It reads the checkpoint if the work since the save is longer, by 10 s, than the checkpoint took to write, or is over three minutes. The 10 s pay for being without a save until the next one.
- It gives the disk as long as that work took, and then takes the save after all. So a disk that hangs doubles the cost of the loss at worst.

The work is an estimate, from the length of the last superstep. Leavers gain by it, as a job that has gone back to a checkpoint needs none of their copies.

**Test.** `Absentees.OldCopiesThatComeBackDoNotUndoALaterCheckpoint` and `NorDoesASaveThatIsMinutesBehindIt`; `Checkpoints.OneLossDoesNotGoBackBehindOne`, `OneIsNotHeldForLongByASaveThatCrawls` and `OnlyTheFirstWaitsForASaveThatCrawls`; `FullScratch.CheckpointsDoWithoutASaveThatDoesNotFit`; `ScratchThatMends.TheNextCheckpointBringsASaveAgain`.
`FurtherCheckpoint.*` and `ScratchThatMends.AfterTwoFailuresALossDoesNotGoBehindTheCheckpoint`.

**Cost.** Each checkpoint costs a save, beyond `--save-every` and `--save-budget`, and can be reported up to 30 s later. Under `--save-every`, after one slow save, checkpoints bring none until a save has been quick or another node coordinates. Without it, a checkpoint still waits for the save under way. A second try that fails delays its checkpoint by about 2 s, and counts against the node like any failed save.
