# Living nodes were put out together, and the save with them

**How it showed.** Two tiles on two nodes outlasted `--kernel-timeout`. Or a scheme blew up, and threw on several nodes in neighbouring supersteps. All those nodes were evicted at once,
and the job went back to step 0 with no node dead.

**Cause.** Nothing asked whether the save could do without a node on trial. And only a failure in the very same superstep counted as a second opinion, though nodes run a few supersteps apart.

**Fix.** One function judges every node that is evicted, retired or released while it lives: it stays while it has the last copy of a saved tile that is not on disk. If the job cannot
go on with that node, the holders first write the save as a checkpoint, which needs no kernel. A node that has found one of its copies damaged counts as holding none until stock has been taken. Failures within four supersteps of each other are now the program's, and stop the job with its save on disk.

**Test.** `LastCopy.NodesThatHangTogetherHandOverTheSaveBeforeTheyGo`, `ANodeThatHangsStaysIfTheOtherHolderHasJustDiedUnnoticed` and `ASchemeThatBlowsUpWithinAStretchStopsTheJobWithItsSave`; and `sim_last_copy_300301` for the damaged copy.

**Cost.** Such a recovery takes as long as writing and reading a checkpoint. There is a new event, `last_copy`.
