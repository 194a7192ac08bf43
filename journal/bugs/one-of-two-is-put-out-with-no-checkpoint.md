# In a job of two nodes, one whose kernel fails is put out with no checkpoint

**How it showed.** A kernel threw on one of two nodes. That node was retired and exited within milliseconds, and the other was killed 0.3 s
later. With no node left, no event followed. New nodes waited 120 s for the old ones, and began at step 0, though step 121 had been saved.

**Cause.** A sick node may go once another has been heard to hold its copies. With one node left, no repair can make a second copy.
A release writes a checkpoint first in that case. A retirement does not, so it counts as the first of two losses.

**Still open.** The sick node could be kept until the save is on disk, as one with a last copy is. That was not tried: it would hold up every
such recovery for a checkpoint, and for 120 s if the disk fails.

**Test.** `LastCopyExpectedToFail.OneOfTwoNodesWritesTheSaveBeforeItIsPutOut` shows what stands.
