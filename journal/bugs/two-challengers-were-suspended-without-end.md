# Two nodes that had differed from each other were suspended again and again

**How it showed.** In the simulator (`--wrong-node`, seed 32001242), each of a job's two nodes had challenged the other, and both were gone before the job could stop in doubt. Each resume on them ended in
"resume it on another machine", although that could only have ended in doubt too.

**Cause.** A node that has differed is given no tiles, and only a job that runs looked at its disputes.

**Fix.** If no node may work, and the answer is in doubt, the job stops in doubt at once.

**Test.** `Dispute.TwoNodesThatHaveChallengedEachOtherAreNotSuspendedWithoutEnd`. That seed is kept too, though it now tells another story.
