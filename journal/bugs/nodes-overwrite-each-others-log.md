# Nodes overwrite each other's lines in a log

**Still open.**

**How it shows.** `main()` opens a log with `"w"`, or with `"r+"` and a seek to its end. Lines go missing with no warning: one `"r+"` log kept 189 of 301. The digest is right.

**Cause.** Every node runs `main()`, and has a position of its own in the one file. With `"w"`, each new node also empties it.

**What to do.** Open a log for appending, and use `emit` for lines that matter.

**Why it stands.** To force appending would spoil a file that is written at chosen places. To refuse these modes would stop programs whose answers are right. Neither has been tried.

**Test.** `test_a_log_that_every_node_opens_keeps_all_lines`, in `tests/e2e/test_file_gaps.py`, is expected to fail.
