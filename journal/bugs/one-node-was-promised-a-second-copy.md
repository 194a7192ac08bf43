# A job on one node was told to wait for its next save

**How it showed.** Found by a reader who followed the manual. A job that had shrunk to one node warned that some tiles had one copy "until the next save". No save on one node mends that.

**Cause.** The sentence was written for a release at its deadline.

**Fix.** It now says "until the job saves on two nodes".

**Test.** `Text.AnExposedJobIsToldThatItNeedsTwoNodes`, which was seen to fail with the old sentence.
