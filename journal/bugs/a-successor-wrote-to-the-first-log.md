# A successor wrote to a log that the loop had long closed

An independent tester of programs found it.

**How it showed.** `main()` opens `y0.log`, and now and then the loop closes that and opens the next on the same unit or stream. After a handover, lines went to `y0.log` again. If the loop renamed its log and opened a new one, they went to a renamed file.

**Cause.** The successor still had what its own `main()` had opened.

**Fix.** JOB notes which file has taken the place of one of `main()`'s, and from which iteration on, as it does for Fortran's units (`sequels.cpp`). When a run of the loop begins, each such descriptor is led to the right file.

**Wrong guesses,** which another independent tester found. That a descriptor may also be led back to an earlier file: a loop that opens its file whenever that is not open then wrote all its lines to the one before, with no fault at all. And that a sequel can be known by its descriptor, which paired unrelated logs. Its name may now differ only in its numbers.

**It stayed open** for a log that is rotated by its size, as by Python's `RotatingFileHandler`. A replay finds the file longer than its first run did, and may rotate it again, which loses lines. Rotate by the step's number.
It is also open for a Fortran unit that `main()` opens with neither `status='replace'` nor a heading. That probably counts as the copy of an input until its first `WRITE`. To follow every noted sequel, output or not, was tried, and did not help.
And for three more cases: a sequel whose name differs by more than numbers; kernels on other nodes, which keep the first file; and a rollback past a change of files, whose repeated lines go to the later one. A tester saw that also with a C++ stream that only the loop opens.

**The end of it.** [The fence](../fence.md) refuses every such write before it has effect, and the code that is described here is gone. A program writes through `append()` and `replace()`, and names its file in each iteration.

**Tests.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`, and `test_through_a_join_a_handover_crashes_a_resume_and_an_amendment`, in `tests/e2e/test_door.py`.
