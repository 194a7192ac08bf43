# When all nodes were reclaimed, one bad mount blocked the last checkpoint

**How it showed.** The scheduler asked for all four nodes, so the job had to checkpoint and suspend. One node's mount hung. After 120 s there was no checkpoint,
and the scheduler killed them all, with every save since the last one.

**Cause.** Another node can write the part of one that cannot, but a node that was leaving was never chosen for that. Nor was a part that was the job's only one ever thought late.

**Fix.** In a job that is stopping, any node that will be there to the end can write another's part: leavers and newcomers too. A lone part that hangs is handed over at once.

**Test.** `Stops.AllNodesAreReclaimedInTimeThoughOneCannotWrite`, with a mount that hangs or fails, on the coordinator or on another node.
