# A save can count a copy that is damaged

Found by the simulator, in seed 7443, and again in the fresh seeds 1000021691 and 1000710668.

**How it showed.** `saved` reached the history when one tile had only one sound copy. In a script that then killed the other holder, the job went back to its start.

**Cause.** A scratch disk silently damaged a spilled field that never changes. Each later save shared that copy without reading it, until the scrubber came to it.
And whoever found damage removed the copy only from the save that it was reading. A save under way that shared it was still reported.

**Fix.** Before a node says that it holds its part of a save, it reads back each spilled field that it has taken over from an earlier one. A save also fails if a field that it shares is known to be damaged. The next shares nothing on that node.

**Cost.** A node that spills reads its unchanged fields once in each save, one at a time, so its saves take longer. A node that does not spill reads nothing.

**Still open.** A save that leavers wait for does not read them back, since a slow disk would make the leavers late with no fault at all. Stored frames, which can be many times the state, and copies in memory are also left to the scrubber.
`DamagedCopy.ASaveThatLeaversWaitForDoesNotCountItEither` is expected to fail.

**A wrong guess.** At first this was taken for a race of 2 ms between a tally and its correction. The damage was four seconds older than the save.

**Test.** `DamagedCopy.TheNextSaveOutlivesTheOtherHolder`, `SoItDoesIfTheKeepersCopyIsTheOne` and `OrIfItIsFoundWhileThatSaveIsUnderWay`, and seed 7443.
