# The record of a job with the most tiles could be written, but not read

**How it showed.** Read from the code by an independent tester of the limits. With 2^24 tiles on over 127 nodes, the layout alone takes 64 MiB, and readers took any longer record for a damaged one. No job of that size was run.

**Cause.** The readers' bound was chosen without regard to the most tiles that `create` allows, and the writer had none.

**Fix.** The bound is 1 GiB, as for a message. So that a few damaged bytes cannot ask for that much memory, no packed text may claim more than its length could hold.

**Test.** `RecordSize.TheMostTilesThatAJobMayHaveCanBeReadBack`.
