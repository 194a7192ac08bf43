# After a restart, the history has a living node as lost

**How it showed.** Every node was killed and started again under its name. For the one that became coordinator, `bellows events` had `joined` and then `lost`. A client that follows events took it for gone.

**Cause.** The new process logs its own arrival as it takes over, and only then finds that the old process of that name is dead.

**Still open.** There was no time to try a fix, which would be to log the loss first. The job itself is not misled, and `bellows status` is right.

**Test.** `OpenBugs.ANodeThatIsRestartedIsLostBeforeItJoins`, which is expected to fail.
