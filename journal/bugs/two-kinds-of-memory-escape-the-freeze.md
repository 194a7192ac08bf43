# A string from `strdup`, and a program's own mapping, escaped the freeze

**How it showed.** `main()` got memory from `strdup`, `asprintf` or `mmap`, and a kernel changed it. Nothing refused that, and a resize or a resume lost the change. So it was with all that a program's own `malloc` gave out.

**Cause.** [The freeze](../the-freeze.md) took in the blocks for which the program's code, or the library of C++ or Fortran, had called the allocator. What the C library allocates was left out, since that includes each `FILE`. A mapping passes no allocator.

**Fix.**

- Stand-ins for the calls that hand a block to their caller move it into the program's heap. To take in all that the C library allocates, and leave out what looks like a `FILE`, was not tried: a stale word in the frame of `main()` could then freeze a buffer of the library's.
- The program's mappings are listed, and one that its variables lead to is frozen wherever it is writable. Only the pages that have been touched are searched for pointers, so a reservation of 64 GiB costs no memory. A Python `mmap` object is compared after each call, as a `bytearray` is.
- A program with a `malloc` of its own is refused, since none of its blocks can be known.
- Kestrel's `--pace` and three test programs kept the state of a pretended machine in a mapping, in order to stay outside the freeze. They now say so, by `BELLOWS_UNCHECKED_VARIABLE`, which is `--unchecked NAME` in the source.

**Test.** `test_memory_that_is_not_from_malloc_is_frozen_too` and the three after it, in `tests/e2e/test_hidden_state.py`.
