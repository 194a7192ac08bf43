# In a job of over nine nodes, a dead coordinator was waited for

**How it showed.** The coordinator of 16 nodes crashed, on a host of its own. The job went on after 15 s, where 6 are promised.

**Cause.** [The rule for last copies](a-minority-gave-up-the-save.md) believes a refused connection only once the others have said what they hold.
The successor put the dead node in its own former place in the tree, so the reports of that place's children had no way up.

**Fix.** A deposed coordinator is made a leaf of the tree until stock has been taken. The job now goes on after 0.7 s, in the simulator.

**Test.** `LastCopy.ADeadCoordinatorOfManyIsNotWaitedFor`.
