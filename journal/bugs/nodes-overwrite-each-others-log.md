# Nodes overwrote each other's lines in a log

**How it showed.** `main()` opened a log with `"w"`, or with `"r+"` and a seek to its end. Lines went missing with no warning: one `"r+"` log kept 189 of 301. The digest was right.

**Cause.** Every node runs `main()`, and had a position of its own in the one file. With `"w"`, each new node also emptied it, and so did `amend`.

**Fix.** Only the job's first `main()` empties a file, and a write at the end goes to the true end: see [open files](../open-files.md), which also says what remains.

**Tests.** `test_a_log_that_every_node_opens_keeps_all_lines`, in `tests/e2e/test_file_gaps.py`, and most of `test_open_files.py`.
