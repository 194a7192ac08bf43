# Under Python, what a library in C has allocated escapes the freeze

**Who found it.** An independent tester of the program's rules.

**How it showed.** A script's own library allocated an array before `run()`, and a kernel stored in it. Nothing was refused, and the digest was wrong after a resume.

**Cause.** Only a program that is linked with the runtime has its stand-ins for `malloc`.

**Fix, for Fortran.** An array's descriptor tells its bounds, so the arrays that a library's variables describe are frozen, with those that they lead to.

**Still open** for C and C++, where a pointer tells no size. The size before a block of the C library's cannot be trusted, since a variable may still point to one that was freed and given out again. The stand-ins could serve a job, which preloads the runtime, but not a script that runs alone. That has not been tried.
Two smaller gaps have the same effect: a single object from `new` to which no aligned pointer points, and what compiled code writes to a script's NumPy arrays beyond the first 256. Keep such state in a field.

**Test.** `test_an_array_of_a_scripts_fortran_library_is_frozen` in `tests/e2e/test_strays.py`. `test_so_is_a_block_of_its_library_in_c` is expected to fail.
