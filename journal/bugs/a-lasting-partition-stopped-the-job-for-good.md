# A lasting partition stopped the job for good

**How it showed.** A developer found it, in replaying an independent tester's script of an even split. Neither side had the whole save. The job stood, and held its leaver, for as long as the cut lasted.

**Cause.** [Our fix for living holders](living-holders-were-given-up.md) waited for them, and had no way to get their copies but the network.

**Fix.** The save goes by way of JOB. A recovery that has stood for a minute, and awaits living holders, shares out the tiles in a *summons* in `JOB/summons`. Each node on either side writes its part of a checkpoint, and an answer.
The coordinator publishes it, and the job goes on from the step that it had reported as saved. It waits as before if the job would not fit on its side, unless it is to suspend or a leaver is due.

**Not chosen.** The checkpointer's own orders go down the tree, and its parts are named by node ids. A cut-off holder hears no order, and gets a new id at each try to join. So the summons goes by names.

**What the first fix missed.** An independent tester of the core found that it made no room on the disk, waited for good for a writer with a bad mount, ignored a `suspend` while only a newcomer was in touch, and reported its checkpoint twice.
Now a writer that finds no room says so, and a late writer's tiles also go to their other holders.

**Still open.** A save that [the history was never told of](holders-of-a-later-save-were-ignored.md) is not summoned, since the output before it is only in the holders' memory.
`LongPartition.ASaveThatWasNeverReportedGoesByWayOfTheFolderToo` is expected to fail.

**Cost.** The whole save is written and read again. Holders that reach only the ledger are still awaited without end, and so are any while nodes dispute a result.

**Test.** `LongPartition.TheirSaveGoesByWayOfTheFolder`, `SoDoesThatOfAnEvenSplit` and `AWriterThatDiesMeanwhileIsReplaced`, and `test_the_save_of_holders_that_stay_cut_off_goes_by_way_of_the_folder`.
Older tests of `LongPartition`, `Exits` and `Everyday` require the save to come from memory after a long cut. They keep their checks, on a disk that refuses the summons. Each kind of scene also runs on a sound disk.

Each part of the fix was later taken out, and its scripts were seen to fail:

| Without | These fail |
|---|---|
| The summons | `TheirSaveGoesByWayOfTheFolder`, `SoDoesThatOfAnEvenSplit` |
| Other holders for a late writer's tiles | `AWriterThatDiesMeanwhileIsReplaced`, `SoIsOneWhoseMountFails` |
| Making room, or noting that the checkpoint was reported | `AnOlderCheckpointMakesRoomForThatSaveWhichIsReportedOnce` |
| A summons for a suspension | `ANewcomerSuspendsTheJobByWayOfTheFolder` |
