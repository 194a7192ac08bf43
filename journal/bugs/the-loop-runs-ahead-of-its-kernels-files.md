# The loop ran ahead of its kernels' files

Found by an independent tester of programs.

**How it showed.** Kernels wrote the parts of a dump, and the loop then joined or renamed them. With no fault, 31 of 32 dumps held only their heading.

**Cause.** After a phase with no reduction, the loop runs ahead to plan a stretch, and its changes are real at once.

**Fix.** A phase whose kernels have written a file or started a command is waited for from then on, as if it had a reduction.

**Cost.** Such a phase ends its stretch, and so gains nothing from skewing. Use `emit` in a phase that has to be fast.

That left the first dump of a phase that has run before without writing. So the loop also waits for any phase before which it has begun a file or made a folder.
If it has given no such sign, and has gone on to rename the file or start a command, the kernel's write stops the job and names the file.

**Option.** To hold the loop at its `rename` would stop no job. But a rollback could not unwind it from inside the C library.

**Tests.** `test_the_loop_waits_for_kernels_that_write_files` and the two after it, in `tests/e2e/test_output_habits.py`.
