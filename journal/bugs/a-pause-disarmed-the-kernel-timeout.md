# A pause of the whole job disarmed the kernel timeout

**How it showed.** After the job had been paused for a while, a kernel that hung was not doubted for twice that long.

**Cause.** No kernel is doubted before it has run twice as long as the longest superstep so far, and the pause counted as one.

**Fix.** A superstep in which the coordinator itself stood still is left out.

**Test.** `Trial.APauseOfTheWholeJobDoesNotDisarmTheTimeout`.
