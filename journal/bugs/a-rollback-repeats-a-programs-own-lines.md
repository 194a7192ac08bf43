# A rollback repeats the lines of a program's own log

**Still open.** Found by a reader who held the manual against the brief. Lines that are given to `emit` appear once, and are never lost.

**How it shows.** The loop adds a line to a file in each iteration, and a node is lost. The lines since the last save are then there twice. A crash can also drop lines that were still in a buffer, and NFS can mix those of two machines.

**Cause.** A program's own files are in no save, so a rollback cannot put them back.

**No fix was tried.** Use `emit` for lines that matter.

**Test.** `test_a_log_has_each_line_once_after_a_rollback`, in `tests/e2e/test_file_idioms.py`, is expected to fail. It shows only the repeats.
