# A replay put a C++ stream into a failed state

An independent tester of programs found it.

**How it showed.** With `if (n == 1) log.open("log")` in the loop, the file had only its first line, on one node with no fault.

**Cause.** An iteration that leaves a file open [is replayed](a-rare-log-looks-like-a-dump.md). The second `open` of an open stream fails, and the stream then drops all output. A rollback did the same.

**Fix.** A replay or a second try first closes a stream that the loop has opened (`before_opening` in `file_buffers.cpp`), as it does a Fortran unit.

**Wrong guess.** That any `open` in the replay's superstep is a second try. Another independent tester found that a loop which calls it in every iteration then emptied its log each time.

**What that left open.** After a handover or a resume that stream is closed, and drops its lines silently until the loop next opens it. Open it whenever it is not open. No fix was tried: to stop each write to a closed stream would also stop a program whose log is switched off.

**The end of it.** [The fence](../fence.md) refuses every such write before it has effect, and the code that is described here is gone. A program writes through `append()` and `replace()`, whose file is closed when the iteration ends, so no stream outlives a handover.

**Tests.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`, and `test_through_a_join_a_handover_crashes_a_resume_and_an_amendment`, in `tests/e2e/test_door.py`.
