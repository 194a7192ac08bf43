# A log that is seldom written looks like a dump

**Still open.** The first lines of such a log can be lost in silence. The job's state, history and snapshots are not touched.

**How it shows.** The loop calls `creat` when it first has a line, and keeps the descriptor. Another process takes the loop over before the second line, calls `creat` too, and empties the file.

**Cause.** A loop that writes a file afresh each time, and forgets to close it, makes the very same calls in both processes. A bare descriptor is taken for that.
A stream or a Fortran unit is taken for a log, so a dump that is left open in that way can be added to once, in place of being replaced.

**What to do.** Open a log in `main()`, or with `O_APPEND`. Close a dump.

**Test.** `test_so_has_one_that_is_written_seldom_and_by_its_descriptor`, in `tests/e2e/test_file_detours.py`.
