# The freeze of mappings crashed correct programs

**Who found it.** An independent tester of the changes since the last release.

**How it showed.** A program that had mapped more than its file's length died of SIGBUS in `run()`. A sparse shared mapping of 1 GiB became resident. A thread on a stack from `mmap` died of SIGSEGV. A Python loop that sought in a read-only `mmap` before each read was refused.

**Cause.** The search for pointers was meant to skip untouched pages, but read `pagemap` through a stream. That asks for 8,191 bytes, Linux refuses parts of entries, and every page then counted as touched.
A stack was frozen like any mapping, and a fault on it cannot be handled. A map's position counted as state even if each call set it.

**Fix.** Whole entries are read. Stacks that were given to `pthread_attr_setstack` or to the `sigaltstack` of `run()`'s thread are left out. In Python each call has its own position in a map, and is refused if it reads before it seeks. The first fix only noted who had sought last, and an independent tester of it showed kernels racing for the one position.

**Test.** `test_memory_that_cannot_be_read_or_protected_is_left_alone`, and the ways `seeks` and `reads-on`, in `tests/e2e/test_strays.py`.
