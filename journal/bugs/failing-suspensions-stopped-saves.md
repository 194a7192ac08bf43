# Suspensions that failed one after another stopped saves

**How it showed.** In the simulator, all nodes were asked back while the disk was full. The job crept on for twenty supersteps with no save. Once the disk had room, its checkpoint took over 20 s.

**Cause.** A suspension that the disk refuses three times is given up, and the next began at once. Each dropped the save under way, and left more to be cleaned up than the disk got through.

**Fix.** The job computes for 5 s between two such suspensions, and longer while an overdue save is under way.

**Test.** `Ladder.SuspensionsThatFailOneAfterAnotherDoNotStopSaves`.

**Cost.** Once the disk has room again, the leavers go that much later.
