# A thread that watches a changing file stops the job

**How it showed.** `main()` started a thread that read a level of verbosity from a file, again and again. When the file was edited, the job failed, though no result depended on it. It kept its last save.
If such a thread first opens the file just as `main()` calls `run()`, a node may also be refused for reading what `create` did not.

**Cause.** What the program's threads read is [held fixed](opened-only-inside-a-kernel.md), since such a thread may be reading a table for a kernel.

**Why it was hard.** The two cannot be told apart: both make the same calls, and whether the bytes reach a kernel shows only in the program's memory. A confined copy cannot find out, since it has no other threads.
To leave `main()`'s threads out brings back a wrong answer, which the case `pool` shows, and that is worse than a stop. Not tried: to keep a copy of such a file in JOB, as of `main()`'s own. The job would go on, but the thread would never see the edit, and one that waits for it would hang. The message names the cure: `--unchecked FILE`, for `create` or `amend`.

**Fix.** [One rule for files](../files.md). Such a file must be declared. The job says so at the first read, and no longer days later, at the first edit.

**Test.** `test_what_the_programs_threads_read_must_be_declared` and `test_a_thread_may_watch_a_file_that_is_declared`, in `tests/e2e/test_files.py`.
