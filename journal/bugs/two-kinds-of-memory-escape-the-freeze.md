# A string from `strdup`, and a program's own mapping, escape the freeze

**Still open.** A tester of [the freeze](../the-freeze.md) found the first, and its developer knew of the second. The answer can be wrong in silence.

**How it shows.** `main()` gets memory from `strdup`, `asprintf` or an anonymous `mmap`, and a kernel changes it. Nothing refuses that, and a resize or a resume loses the change. The witness sees most such uses by the loop.

**Cause.** The freeze takes in the blocks for which the program's code, or the library of C++ or Fortran, has called the allocator. What the C library allocates is left out, since that includes each `FILE`. A mapping passes no allocator.

**A likely fix.** Stand-ins for the calls that hand a block to their caller. Mappings need more: they may be unmapped, or have pages that cannot be read. And Kestrel's `--pace` and some test programs keep the state of a pretended machine in one, on purpose.

**What to do.** Get such memory from `malloc` or `new`.

**Test.** `test_memory_that_is_not_from_malloc_is_frozen_too`, in `tests/e2e/test_hidden_state.py`, is expected to fail.
