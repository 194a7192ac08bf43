# A Fortran loop's log was taken for an input, and stopped the job

**How it showed.** A loop added a line to a file in each iteration. Once another process ran the loop, the job failed, saying that the input file had changed.
The other way round, a deck that was empty when a Fortran kernel first read it could be filled later, and the job finished with a wrong answer.

**Cause.** Fortran's `OPEN` asks for both reading and writing, unless it is given an `action`. A file opened so was [held fixed](opened-only-inside-a-kernel.md) if it had anything in it, and taken for a log if not.

**Fix.** What gfortran's library opens in that way, for a kernel or the loop, is an input from its first `read`, and otherwise not at all.
A log that `main()` opens, and that is not empty when the job is created, still looks like a deck, and the job keeps a copy. The loop used to write into that copy, so that later nodes were refused.
Now, just before the program first writes to a copy, the original takes its place.

**Test.** `test_a_log_of_a_fortran_loop_is_no_input`, `test_a_log_that_main_opens_may_have_earlier_lines` and `test_a_deck_that_a_fortran_kernel_reads_is_held_to_its_first_version`, in `tests/e2e/test_one_computation.py`.

**Cost.** A lock for each `read` system call of a kernel or the loop. A log that is over 64 MiB when the job is created must be given `action='write'`, or be named with `--unchecked`.
