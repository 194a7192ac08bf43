# `lost+found` was taken for a series

**How it showed.** Found by a developer who read the code. If `JOB/snapshots` leads to the top of a disk, it has a `lost+found` that only root can list. `amend` lists each series to set snapshots aside, and so does the resume after it.

**Cause.** Every name without a dot was taken for a series.

**Fix.** Only names that a program can give a series count.

**Test.** `test_the_lost_and_found_of_a_disk_is_no_series`, where a link to itself stands for that folder. It was seen to fail without the fix.
