# A loop that seeks once, and then reads on, gets a wrong answer

**Still open.**

**How it shows.** `main()` leaves a series open. The loop seeks past its heading once, and then reads the next record in each iteration.
After a resume it starts from the first record again, and the job finishes with a wrong digest and no warning. It is caught only if an iteration that is replayed gets another value than it first did.

**Cause.** No save holds a file's position. [The rule for files](../files.md) stops a program that reads on in such a file, but `LeftOpen` forgets the file at the first seek.

**What to do.** Work out the position from the step or the globals, and seek before every read.

**Why it stands.** The fix is to demand a seek in every iteration. That would stop correct programs wherever a library serves a seek from its buffer unseen, and has not been tried.

**Test.** `test_a_loop_that_seeks_once_and_reads_on_is_stopped_or_right`, in `tests/e2e/test_file_gaps.py`, is expected to fail.
