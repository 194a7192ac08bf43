# A spilt copy that cannot be opened for a moment suspends the job

**Still open.** Found by [the check of the promises](../promise-check.md#members-files-and-the-hardest-resizes), on real processes.

**How it shows.** Six nodes have a `--memory` of about 2.5 shares, so their saved copies have spilt. One dies while four others can open no more files, which lasts for some seconds.
The job calls a sound copy "damaged", and says that its save "does not fit in the memory of the nodes that hold it". Once files can be opened again, it writes the save as a checkpoint, and suspends as "it does not fit in the memory of its nodes".
With files to spare, the same five nodes go on from memory. The save is kept and the answer is exact, but somebody must resume the job, and the message names the wrong remedy.

**Cause.** Not traced. By the events, the recovery is planned again without the copy that could not be opened, and that plan and the restore from the checkpoint each need more memory than the first.
With half as much memory again, the job went on by itself.

**Test.** `test_a_want_of_open_files_that_passes_does_not_suspend_the_job` in `tests/known/test_rounds.py`, which is expected to fail.
