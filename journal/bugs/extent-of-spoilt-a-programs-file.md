# `extent_of` spoilt the program's own HDF5 file

**How it showed.** A program called `extent_of`. Later it wrote an HDF5 file of its own, and closed that with a dataset still open, which HDF5 allows: its exit handler finishes the file.
The program exited with 0, and the file had 96 bytes.

**Cause.** Bellows called `H5dont_atexit()`, which holds for the whole process. That was there because HDF5 1.10 crashes in its exit handler once a file has failed to close, as on a full disk.
Two more settings reached the program. Its HDF5 errors were no longer printed, and its own handler for them was dropped. And HDF5 refuses a second opening of a file whose locking flags differ,
so the program could not open its input while an `InputArray` had it, nor the other way round.

**Fix.**

| What leaked | Now |
|---|---|
| The exit handler | It stays. HDF5 lays snapshots and exports out in `SparseImage`, a driver that keeps the written pages in memory, so no write of ours can fail. The temporary file, and the search for a folder with room for it, are gone |
| The error handler | `LibraryLock` sets it aside, and puts it back, whichever version of the interface set it |
| Locking flags | Inputs are opened by HDF5's `log` driver, told to log nothing. HDF5 shares a file's state only within one driver, so no option of the program's can clash with ours |

**What was weighed.** A second try with default locking would have served only a program that opens its file first, and with default flags. The `stdio` driver also keeps the openings apart, but it does not say that it has
a POSIX descriptor, which HDF5 needs to follow a link to a virtual dataset's sources. A file in memory by `memfd_create` is still held to `ulimit -f`. Asking for room first, as before, is a race.

**Other changes to the process** were searched for, by every call that sets signals, limits, the allocator, the locale or a library's options. Three are made on purpose, and the manual has them: one thread for OpenMP and BLAS,
floating-point traps only in the program's own code, and larger stacks for threads. The rest are made only by a node, inside `run()`.

**Tests.** `Load.TheProgramsOwnFileIsFinishedAtItsExit`, `Load.TheProgramsErrorHandlerHearsItsOwnErrorsAlone` and `Load.TheProgramMayHaveTheSameFileOpen`. `Export.SaysSoIfTheFileCannotGrow` would meet the crash.
