# A log that is opened with `"r+"` is written into the job's copy

**How it showed.** `main()` opened an earlier log with `fopen(name, "r+")`, and the loop added lines. They went into the job's copy of the file, and the resume was refused, since "the input file has changed".

**Cause.** A file that is opened for reading too, and not written before `run()`, looks like a deck. [The original takes the copy's place](a-fortran-log-stopped-the-job.md) at the first `write`, but the C library's own writes cannot be seen, and `pwrite` is not watched.

**Why it was hard.** To hand over the original at `run()` would let a kernel read an edited deck, and give a wrong answer. To do so at a `pwrite` would let HDF5 write into one file by what it had read in another.
A stream of our own making (`fopencookie`) would show its writes, and was not tried: it cannot read wide characters, so such a deck would silently read as empty.
The job's state is unharmed, and the lines are in `JOB/program`, until an amendment. Open such a log with `"a"`, or name it with `--unchecked`, which `amend` takes too.

**Fix.** [One rule for files](../files.md). A stream's position shows whether it has been read. One that `main()` has not read is an output, and is never copied. No process is given the job's copy of an input for writing any more.

**Test.** `test_a_log_needs_no_declaring`, in `tests/e2e/test_files.py`; `test_a_loop_may_insist_that_its_log_is_written`, in `tests/e2e/test_one_computation.py`.
