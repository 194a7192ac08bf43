# A rollback left half an iteration's doings in the process

An independent tester of programs found it. A rollback gives up the loop's body while that waits, and begins again in the same process.

| How it showed | Fix |
|---|---|
| With `chdir(d); run; chdir("..")`, all later outputs lay within one `d` | A run of the loop begins in the folder in which the last iteration did |
| A stream of `main()` that each iteration opens and closes failed to open | [It is closed first](a-replay-failed-an-open-stream.md) |
| Python's `netCDF4.Dataset` stayed open in a cycle of objects, and its lock failed the job | Garbage is collected when a body has been given up |

**Cost.** Each iteration asks for its working folder.

**It stayed open** for anything else that the body changes for a while, such as a stream's buffer: with `old = out.rdbuf(other); run; out.rdbuf(old)`, all later lines go to the other file. Undo such a change in a destructor, or Python's `finally`. No fix was tried, since the buffer to put back may have been freed.

**The end of it.** [The fence](../fence.md) refuses every such write before it has effect, and the code that is described here is gone. A program writes through `append()` and `replace()`, whose file is closed when the iteration ends, so no stream outlives a rollback.

**Tests.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`, and `test_through_a_join_a_handover_crashes_a_resume_and_an_amendment`, in `tests/e2e/test_door.py`.
