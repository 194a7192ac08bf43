# Two leavers were put out with the save just as a partition healed

**How it showed.** In the simulator, half of a job was cut off for 44 s, with two leavers that had the only copies of some tiles. They were counted as lost 30 ms after the cut had healed, and the job went back to step 0.

**Cause.** Without a majority the coordinator waits 120 s for such nodes, and with one only as long as the work is worth. The first node to answer gave it a majority, and that shorter time had long passed.

**Fix.** Once a majority has formed, those who are still missing get a failure timeout to answer, as [other nodes](a-majority-gave-up-the-save.md) already did.

**Test.** `Exits.LeaversAreNotPutOutAsAPartitionHeals`, and seed 22007136 of the regressions.

**Cost.** If they really are dead, the recovery begins a failure timeout later.
