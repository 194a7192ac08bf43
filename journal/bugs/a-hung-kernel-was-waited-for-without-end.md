# A kernel that hung on one node was waited for without end

**How it showed.** In the simulator, with several sick nodes, a job stood still for good, though it had healthy nodes. Nothing was lost.

**Cause.** There were two. A node that is set aside for a long kernel comes back once that has returned, and the job then waited for ever in that superstep.
But the node may only have been started afresh. And a hung node with the last copy of a tile was kept until the copies had been repaired, which has no time limit while a resize is open.

**Fix.** The job waits four times as long as the first kernel can have taken. A repair is given two minutes, and then the save is written to disk instead.

**Test.** `Trial.AHangIsFoundThoughANodeThatHungInThatSuperstepWasStartedAfresh` and `LastCopy.ANodeThatHangsIsNotKeptForARepairWithoutEnd`.

**Cost.** A sound kernel that is over four times as long as another that was too long costs one more rollback.
