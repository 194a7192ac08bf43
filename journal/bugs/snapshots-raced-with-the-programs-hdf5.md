# Snapshots raced with the program's own HDF5

**Who found it.** An independent tester of outside libraries.

**How it showed.** With an HDF5 that is not thread-safe, or a loop that called `H5close()`, healthy nodes crashed and were named sick. One job finished with an unreadable file.

**Cause.** The coordinator lays out a snapshot on a thread of its own, with the same library, under a lock that the program cannot take.

**Fix.** If the library is not thread-safe, or the program or one of its libraries imports a call that closes it, the runtime uses HDF5 only while none of the program's calls runs. Within a call, as for `load`, it [takes the turn](../calls-take-turns.md).
For those programs a snapshot waits for the coordinator's running kernels, and tiles are loaded one at a time. Others pay nothing.

A private copy of HDF5 would be cleaner. Debian's static library cannot be linked into a shared one, and a second loading would escape the watch on input files.

**Test.** `test_a_program_may_close_hdf5_beside_snapshots` in `tests/e2e/test_turns.py`. No test has a library that is not thread-safe. That was tried by hand, with Debian's build for Open MPI.
