# Leavers were late because another checkpoint kept the save off the disk

**How it showed.** In the simulator, a kernel hung, or one node's scratch disk was full. Leavers stayed past their deadline, though the job's disk was well and they had a whole save.

**Cause.** The last resort writes the kept save, but only one checkpoint is made at a time. A periodic one was waiting for the end of the superstep that hung.
Or each periodic one failed with the new save that it rode on, and after every failure the disk was given a rest. And a save that had only ever been on one node was not written at all.

**Fix.** A checkpoint that has long waited for its superstep gives way to the kept save. One that never reached the disk earns it no rest. Any kept save is written in a leaver's last moments.

**Test.** `Ladder.TheSaveIsWrittenThoughAnotherCheckpointCannotBegin` and the two after it.
