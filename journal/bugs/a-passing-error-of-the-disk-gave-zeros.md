# A passing error of the disk loaded a tile of zeros

**How it showed.** Found by a test of programs. One node's disk failed two calls of `open` in a row, while `bellows::load` read a virtual dataset. The job finished with that tile's cells as zeros, and no warning.

**Cause.** HDF5 fills in zeros for a source that it cannot open, and reports nothing. We checked the sources afterwards, when the disk had recovered. A program that has defaults for a missing deck would do the same.

**Fix.** Bellows sees the failed call itself. If the program cannot open an input or ask about it, or meets an error of the disk in `read`, `pread` or `fstat`, that node's kernels and loop fail from then on, whatever the program made of it.
Another node does the work, and the first is retired as sick. If it happens in `main()`, the node is refused. Reads inside the C library, as by `fread`, [are not seen](errors-of-the-disk-that-were-not-on-the-list.md): there the program must look at `ferror`.

**Test.** `test_an_error_of_the_disk_that_hdf5_swallows_loads_no_zeros`, in `tests/e2e/test_like_one_process.py`.

**Cost.** One such error costs the node, even if the program would have tried again with success. A job of one node then fails, and can be resumed.
