# A deck that HDF5 opened for writing too was taken for an output

**How it showed.** Found by a test of programs. `main()` opened its HDF5 deck with `H5F_ACC_RDWR`, and only read it. The deck was edited for the next run while the job was suspended, and the job finished with a blend of both.

**Cause.** HDF5 marks such a file as open, and clears the mark as it closes it. `create` saw a new time of modification, and took the file for an output, which is neither kept nor checked.

**First fix.** `create` goes by the bytes. A file that the program has read, and has left as it was, is an input. Each node gives `main()` and kernels a copy of it in memory, which HDF5 may mark and lock.
If it is too large to keep, or is still open at `run()`, the program is refused: open it for reading only. What the loop opens for writing is the original, so that nothing that it writes is lost.

A file that `main()` reads and really changes is still an output. But a node that has read one now runs [the probe](door-never-compared-a-result.md), and is refused if its results differ.

**What was left.** An edit to a deck that the program really changes, or that the loop opens for writing, goes unnoticed if it counts only where the probe does not reach.
A copy would lose what the program writes. A refusal would stop correct programs, which read their own cache or log in the same way.

**Fix.** [One rule for files](../files.md). `create` refuses a file that `main()` reads and then changes, and the job stops if the loop reads an input that it has changed. A cache that `main()` makes and then reads is kept as an input.

**Test.** `test_a_deck_that_hdf5_opens_for_writing_too_is_kept` and `test_a_deck_that_the_program_adds_to_is_refused`, in `tests/e2e/test_like_one_process.py`; `test_the_loop_may_not_read_and_change_an_input`, in `tests/e2e/test_files.py`.
