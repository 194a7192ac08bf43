# A save counted a copy that was damaged

Found by the simulator, in seed 7443, and again in the fresh seeds 1000021691 and 1000710668.

**How it showed.** `saved` reached the history when one tile had only one sound copy. In a script that then killed the other holder, the job went back to its start.

**Cause.** A scratch disk silently damaged a spilled field that never changes. Each later save shared that copy without reading it, until the scrubber came to it.
And whoever found damage removed the copy only from the save that it was reading. A save under way that shared it was still reported.

**Fix.** Before a node says that it holds its part of a save, it reads back each spilled field that it has taken over from an earlier one. A save also fails if a field that it shares is known to be damaged. The next shares nothing on that node.

**Cost.** A node that spills reads its unchanged fields once in each save, one at a time, so its saves take longer. A node that does not spill reads nothing.

**Saves that leavers wait for** were at first excused from this, lest a slow disk make the leavers late. That put the deadline before the save, against the order of the promises, and the excuse is gone.
The other way was to take such a field again from the live tile. But a node that spills must then write it to the same slow disk, and a keeper must first fetch it, so reading is cheaper in every case. No script or seed missed a deadline for it.

Stored frames, which can be many times the state, and copies in memory are left to the scrubber. They were sound when they were counted, and their decay is a fault of its own: see [the limits](../../docs/limits.md).

**A wrong guess.** At first this was taken for a race of 2 ms between a tally and its correction. The damage was four seconds older than the save.

**Test.** `DamagedCopy.TheNextSaveOutlivesTheOtherHolder`, `SoItDoesIfTheKeepersCopyIsTheOne`, `ASaveThatLeaversWaitForDoesNotCountItEither` and `OrIfItIsFoundWhileThatSaveIsUnderWay`, and seed 7443.
