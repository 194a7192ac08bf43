# A rollback left half an iteration's doings in the process

An independent tester of programs found it. A rollback gives up the loop's body while that waits, and begins again in the same process.

| How it showed | Fix |
|---|---|
| With `chdir(d); run; chdir("..")`, all later outputs lay within one `d` | A run of the loop begins in the folder in which the last iteration did |
| A stream of `main()` that each iteration opens and closes failed to open | [It is closed first](a-replay-failed-an-open-stream.md) |
| Python's `netCDF4.Dataset` stayed open in a cycle of objects, and its lock failed the job | Garbage is collected when a body has been given up |

**Cost.** Each iteration asks for its working folder.

**Still open** for anything else that the body changes for a while, such as a stream's buffer: with `old = out.rdbuf(other); run; out.rdbuf(old)`, all later lines go to the other file. Undo such a change in a destructor, or Python's `finally`. No fix was tried, since the buffer to put back may have been freed.

**Tests.** `test_a_rollback_leaves_no_half_iteration`, in `tests/e2e/test_next_process.py`. The one after it is expected to fail.
