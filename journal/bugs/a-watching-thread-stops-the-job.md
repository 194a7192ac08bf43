# A thread that watches a changing file stops the job

**How it showed.** `main()` started a thread that read a level of verbosity from a file, again and again. When the file was edited, the job failed, though no result depended on it. It kept its last save.
If such a thread first opens the file just as `main()` calls `run()`, a node may also be refused for reading what `create` did not.

**Cause.** What the program's threads read is [held fixed](opened-only-inside-a-kernel.md), since such a thread may be reading a table for a kernel.

**Still open.** The two cannot be told apart: both make the same calls, and whether the bytes reach a kernel shows only in the program's memory. A confined copy cannot find out, since it has no other threads.
To leave `main()`'s threads out brings back a wrong answer, which the case `pool` shows, and that is worse than a stop. Not tried: to keep a copy of such a file in JOB, as of `main()`'s own. The job would go on, but the thread would never see the edit, and one that waits for it would hang. The message names the cure: `--unchecked FILE`, for `create` or `amend`.

**Test.** `test_a_thread_of_main_may_watch_a_file_that_changes_no_result`, in `tests/e2e/test_one_computation.py`, is expected to fail.
