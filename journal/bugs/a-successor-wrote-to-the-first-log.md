# A successor wrote to a log that the loop had long closed

An independent tester of programs found it.

**How it showed.** `main()` opens `y0.log`, and now and then the loop closes that and opens the next on the same unit or stream. After a handover, lines went to `y0.log` again. If the loop renamed its log and opened a new one, they went to a renamed file.

**Cause.** The successor still had what its own `main()` had opened.

**Fix.** JOB notes which file has taken the place of one of `main()`'s, and from which iteration on, as it does for Fortran's units (`sequels.cpp`). When a run of the loop begins, each such descriptor is led to the right file.

**Cost.** A sequel is known by its name, its descriptor, or as the only file that the iteration has left open. So an unrelated log can be taken for one, which matters only if the program writes to the stream that it has closed.

**Still open** for a log that is rotated by its size, as by Python's `RotatingFileHandler`. A replay finds the file longer than its first run did, and may rotate it again, which loses lines. Rotate by the step's number. Nor do kernels on other nodes follow a stream that the loop has opened anew; that was only read, and has no test.

**Tests.** Those with `year` or `rotated` in their names, in `tests/e2e/test_next_process.py`. `test_a_log_may_be_rotated_by_its_size` is expected to fail.
