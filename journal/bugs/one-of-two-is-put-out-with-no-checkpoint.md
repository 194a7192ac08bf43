# In a job of two nodes, one whose kernel fails was put out with no checkpoint

**How it showed.** A kernel threw on one of two nodes. That node was retired and exited within milliseconds, and the other was killed 0.3 s
later. With no node left, no event followed. New nodes waited 120 s for the old ones, and began at step 0, though step 121 had been saved.

**Cause.** A sick node may go once another has been heard to hold its copies. With one node left, no repair can make a second copy.
A release writes a checkpoint first in that case. A retirement did not, so it counted as the first of two losses.

**Fix.** A sick node whose going would leave the job with one working node is kept while the job writes its save, for up to 60 s.
A first version forgot that once a newcomer had joined, and waited for ever on a disk that failed.

**Test.** The three tests of `LastCopy` whose names begin with `OneOfTwoNodes`.

**Cost.** Such a recovery waits for one checkpoint, and for 60 s if the disk fails. A short `--within` is missed meanwhile. If the write takes longer, the save is left on one node, as before.
