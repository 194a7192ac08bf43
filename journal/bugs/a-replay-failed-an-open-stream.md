# A replay put a C++ stream into a failed state

An independent tester of programs found it.

**How it showed.** With `if (n == 1) log.open("log")` in the loop, the file had only its first line, on one node with no fault.

**Cause.** An iteration that leaves a file open [is replayed](a-rare-log-looks-like-a-dump.md). The second `open` of an open stream fails, and the stream then drops all output. A rollback did the same.

**Fix.** A replay or a second try first closes a stream that the loop has opened (`before_opening` in `file_buffers.cpp`), as it does a Fortran unit.

**Wrong guess.** That any `open` in the replay's superstep is a second try. Another independent tester found that a loop which calls it in every iteration then emptied its log each time.

**Still open.** After a handover or a resume that stream is closed, and drops its lines silently until the loop next opens it. Open it whenever it is not open. No fix was tried: to stop each write to a closed stream would also stop a program whose log is switched off.

**Tests.** The last three in `tests/e2e/test_next_process.py`, of which the last is expected to fail.
