# A rollback repeats the lines of a program's own log

Found by comparing the manual with the requirements. Lines that are given to `emit` appear once, and are never lost.

**How it shows.** The loop adds a line to a file in each iteration, and a node is lost. The lines since the last save are then there twice. A crash can also drop lines that were still in a buffer, and NFS can mix those of two machines.

**Cause.** A program's own files are in no save, so a rollback cannot put them back.

**No fix was tried.** Use `emit` for lines that matter.

**The end of it.** [The fence](../fence.md) refuses every such write before it has effect, and the code that is described here is gone. A program writes through `append()` and `replace()`, whose bytes travel in the history, which drops repeats.

**Tests.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`, and `test_through_a_join_a_handover_crashes_a_resume_and_an_amendment`, in `tests/e2e/test_door.py`.
