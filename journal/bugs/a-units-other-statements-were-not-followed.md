# After a handover, `ENDFILE`, `REWIND` and `FLUSH` went wrong

An independent tester of programs found these.

| How it showed | Cause | Fix |
|---|---|---|
| `ENDFILE` cut off all lines of earlier processes | Until its first `WRITE`, a process cut at its own stale position | It counts as a first record, of no bytes |
| On a unit that only the first iteration opens, `REWIND` did nothing, so a restart file began with the old state | Only a `WRITE` opens such a unit again, since no other statement tells its form | The `REWIND` waits for that `WRITE` |
| `FLUSH`, or `ENDFILE` with `BACKSPACE`, failed the job on such a unit | The same | They are left out until then |

**Cost.** Fortran programs are linked with a wrap for `FLUSH`.

**It stayed open,** as another independent tester found. A `REWIND` in an earlier iteration is forgotten, so the next process adds its record to the old one. And `REWIND` with `ENDFILE` does not empty a unit that this process has yet to open. Rewind just before the `WRITE`. No fix was tried.

**The end of it.** [The fence](../fence.md) refuses every such write before it has effect, and the code that is described here is gone. A program writes through `append()` and `replace()`, whose unit is closed when the iteration ends, so no position outlives it.

**Tests.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`, and `test_through_a_join_a_handover_crashes_a_resume_and_an_amendment`, in `tests/e2e/test_door.py`.
