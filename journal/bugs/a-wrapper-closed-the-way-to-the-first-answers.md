# A wrapper that closed descriptor 47 let a file switch the program

**How it showed.** Found by reading the code, and then reproduced. JOB lay in a project's shared folder, and the program's wrapper closed descriptor 47. A file for which `main()` only asks was made after `create`, and the job finished with another answer.

**Cause.** In such a folder [the program reaches the job's copies by that descriptor](a-colleague-who-swaps-the-folder-can-still-start-a-program.md). Without it, it reads the originals, which are checked.
But it also lost [what `main()` had first heard](main-only-asked-for-a-file.md), and only the probe was left to notice.

**Fix.** A node whose `main()` has had another answer is refused, with the file's name. That is now [the rule for every node](../files.md). It goes for the program's own log too if the descriptor is closed, so a wrapper had better leave that open.

**Test.** `test_a_wrapper_that_closes_the_way_to_the_jobs_copies_changes_no_answer`, in `tests/e2e/test_wrappers.py`.
