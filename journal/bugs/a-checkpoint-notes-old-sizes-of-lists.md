# A checkpoint notes the sizes that its lists had a moment earlier

**Still open.**

**How it showed.** A tester emptied 128 MiB of tile lists just after a resize, and suspended the job at once. Its checkpoint had 56 KB, but each resume on a node of 150 MB said that it "does not fit". Nothing was lost.
By a reading of the code, lists that have just grown are missed in the same way, so that a resume may be tried on too few nodes.

**Cause.** A checkpoint's manifest [notes the sizes of lists](lists-counted-for-nothing.md) as they were last measured, not as they were written. They are measured once a second at most.

**What to do.** Resume the job with the memory that it had before. It then measures its lists again, and can shrink.

**Why it stands.** Each writer would have to report the sizes in its part, which changes the protocol. That has not been tried.

**Test.** `test_nor_do_those_that_were_emptied_just_before_the_checkpoint`, in `tests/e2e/test_failing_saves.py`, is expected to fail.
