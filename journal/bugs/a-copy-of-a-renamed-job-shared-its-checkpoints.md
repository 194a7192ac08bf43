# A copy of a job that had been renamed deleted the original's checkpoints

**How it showed.** Found by a test of the operator's tools. `checkpoints` was a link to a larger disk. The finished job was renamed, and a copy of it was amended and run. That deleted the original's last checkpoint, and `export` of the original wrote the copy's state.

**Cause.** A copy was refused only if its link led where the original's did, and the original was looked for under its old name.

A test of the first fix then did the same with a copy of a copy that had never run, since both name the same original.

**Fix.** Wherever the original is, a copy is refused for any link to a folder outside it. `touch JOB/links-are-its-own` is the user's word that no other job uses those.
A job with such a link that is moved to another file system needs that too, since it cannot be told from a copy.
A reading of the code showed that only links at the top of JOB were looked at. A link to a series of snapshots, or to one checkpoint, now counts too.

**Test.** `test_nor_a_series_of_snapshots_or_a_single_checkpoint`, `test_nor_may_the_copy_of_a_job_that_has_been_renamed` and `test_nor_may_the_copy_of_a_copy`, in `tests/e2e/test_job_folder.py`.
