# No exception through foreign frames

## The problem

A rollback ended the waiting loop with a C++ exception, and a mistake in a kernel was one too. Both unwound through whatever had called the C interface. Under a Python interpreter the coordinator crashed
in two rollbacks of two, and was retired as sick. Code without unwind tables cannot survive one either.

## The options

1. **Every call returns a status.** Right for interpreters. But existing C and Fortran programs would ignore it, and go on with a null view, or loop for ever on a result that never converges.
2. **Leave the body's stack as it is, for ever.** Nothing is unwound, but each rollback leaks 8 MiB of addresses or more.
3. **Jump out with `longjmp`.** To C and Fortran that is what the exception was, without the tables. An interpreter is left with its own stack half undone.

Exceptions now stop at the interface. The default is 3, and `bellows_return_on_failure()` gives 1. One query, `bellows_must_return()`, stands for a status on every call, so no signature changed.
The price is that C++ code behind the C interface no longer has its destructors run at a rollback.

The first version let the body return in whatever thread destroyed it. A test program that keeps a list of its frames for each thread, as an interpreter does, aborted when its node was released: the loop
is destroyed in the main thread, after its own has gone. In that one case it is jumped out of.

## Fibers

Boost.Context now switches the stacks. A pause and a resume took 718 ns with `getcontext` and `setcontext`, which make four system calls for the signal mask, and take 41 ns now (best of 9 runs of 100,000, on a busy machine).

Bellows calls `make_fcontext` and `jump_fcontext`, and not Boost's `fiber` class. That class always unwinds a fiber that it destroys, which a body inside an OpenMP region does not survive. In version 1.74 it tells
AddressSanitizer of a switch only when it is built on `ucontext`, and ThreadSanitizer never.

## Not done: const pointers from `bellows_read`

`bellows_read` and `bellows_write` give one type, and documented programs declare both views with it. Making its pointers const would break those that hand `view.data` to a routine, and a second type those that
name the first. `BELLOWS_AT(const double, ...)` gives the same protection to whoever wants it.
