# The freeze passed memory that it did not recognise

**Who found it.** Independent testers of the program's rules, of the known leads and of outside libraries.

**How it showed.** A kernel kept a flag, and a resume lost it in silence. It lay in an array that was indexed from 1, behind a pointer in a packed struct, in a block from `pvalloc` or `sbrk`, in one from `new[]` under a preloaded jemalloc, in an array from Fortran's `spread`, in a variable of `main()` while another thread called `run()`, or in a library named `libproton.so`. A preflight's change held alone, and was lost in a job.

**Cause.** Each default was to pass. A block counted only if an aligned pointer led into it. Libraries were left out by patterns such as `libproto*`. Only the plain `operator new` had a stand-in, and preflights ran before the freeze.

**Fix.** A block that the program's own code has got by `malloc` or `new[]` is frozen even if nothing points to it, unless a library or a thread does, as after `setvbuf`. At first only libraries' variables were searched for that, and an independent tester of this fix had a `FILE`'s buffer and a thread's argument refused. Now all private memory is, but for the stack of `main()`. The runtime allocates by the plain `new`, so those blocks still need a pointer.
All forms of `new` lead to one. Libraries are listed by their whole names. A frame's pointer to a block of Fortran's library counts if an array's descriptor follows it. Preflights run under a freeze of their own, which costs a program that has any one more reading of its memory at `create`. `run()` on another thread is refused.

Searching for pointers at every byte was the first idea for packed structs. Any small integer after five zeros then passes for one.

**Test.** `test_a_change_is_refused` and its neighbours, in `tests/e2e/test_strays.py`.
