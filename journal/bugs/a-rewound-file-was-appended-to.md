# A Fortran file that the loop rewound kept its first line

**How it showed.** The main program opened a new file, and in each iteration the loop rewound it and wrote the latest step. At the end it held pieces of the first lines. The job's own answer was right.

**Cause.** When [the original took the place of the job's copy](a-fortran-log-stopped-the-job.md), it was opened so that every write went to its end, as suits a log.

**Fix.** That holds only if the program stands just at the copy's end, and only until it moves in the file.

**Test.** `test_a_file_that_main_opens_may_be_rewound_and_written_again`, in `tests/e2e/test_one_computation.py`.

**Cost.** Programs have a stand-in for `lseek` too.
