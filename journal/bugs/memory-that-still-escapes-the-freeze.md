# Under Python, what a library in C had allocated escaped the freeze

**Who found it.** An independent tester of the program's rules.

**How it showed.** A script's own library allocated an array before `run()`, and a kernel stored in it. Nothing was refused, and the digest was wrong after a resume.

**Cause.** Only a program that was linked with the runtime had its stand-ins for `malloc`.

**Fix.** A job preloads `libbellows.so`, which now has them too. They serve the script's own libraries, and not the interpreter or its packages. A block is frozen if a library's variables lead to it, or the script's do.
The latter is how most libraries are used: `model = library.create()`. So the walk over the script's objects hands over its pointers of ctypes and cffi, the objects of its own extensions, and each integer that could be an address (`pointers.py`). The refusal has the script's name for it.

**Still open** for a script that runs alone, which should be stopped too, but loads the runtime too late for that. It has only one process, so its answer is the right one, and `create` or the job refuses the change. Fortran's arrays are frozen there too, since a descriptor tells its bounds.

**What was not done.** Reading the size before a block of the C library's would need no stand-in. But a variable may still point to one that was freed and given to the interpreter.
A linked program's blocks are frozen even if nothing points to them. That is not done here, since a package may hold an address in any form.

**A wrong guess.** That the address of `malloc` tells whose it is. Debian's Python has an entry of its own that only jumps on. Now the stand-in notes that it was called.

**A crash that this caused.** An independent tester of the fix freed such a block by `ctypes.CDLL("libc.so.6").free`, which is the C library's own, and the job crashed. In a job, `dlsym` now gives the stand-in for the three calls that take a block.

**Cost.** A library that keeps its scratch in such a block is now refused, as it is in C. Vouch for it, if no result depends on what a call has left there.

**Limits.** [The manual](../../docs/variables.md#what-is-outside-the-freeze) lists what stays outside: a block to which nothing visible points, all blocks if another allocator is preloaded, and what compiled code writes to NumPy arrays beyond the first 256.

**Test.** `test_in_a_job_so_is_any_block_of_its_libraries` in `tests/e2e/test_strays.py`, and the two after it. `test_so_is_a_block_of_its_library_in_c` runs alone, and is expected to fail.
