# What `main()` had put into a thread-local variable was lost

**How it showed.** Found by a tester of programs. A Fortran program set a constant in an OpenMP `threadprivate` variable. One process and check mode gave 108626, and every job 75413, with no warning.

**Cause.** One process runs kernels and the loop on the thread of `main()`. A node runs them on other threads, whose variables had their first values. All were wrong alike, so no comparison could tell.

**Fix.** Each thread of a node begins with a copy of what `main()` has changed in the thread-local variables of the program and its own libraries. Two kinds are left out.
What a kernel sets by itself on a new thread is that thread's own, such as a scratch buffer and its size: a run of [the probe](door-never-compared-a-result.md) tells which those are.
And if an address is among the rest, as in an allocatable array, nothing is copied, since threads might then write to the same memory.

For that, and for anything else that ties a program to the thread of `main()`, `create` and check mode run the probe on a new thread too. They refuse a program that gives other results there, or crashes.

**Still open.** Such an address, with whatever was left out on its account, goes unnoticed if the program runs without it, and it first counts in a tile or a superstep that the probe does not reach. An example is a `thread_local` vector of sources that begin late.
Until then it cannot be told from scratch that `main()` has used. To share the address would break that correct program, to refuse it would stop it, and to run its kernels in turns would leave it one core of each node. A sanitizer that is linked into the program has such addresses too, so nothing is copied there.

**Test.** The last four in `tests/e2e/test_like_one_process.py`, of which the last is expected to fail.

**Cost.** `create` and check mode run the probe once more. If `main()` has changed any such variable, they and each node that joins run it a further time. With the probe of the loop, `create` took about 0.15 s longer for Kestrel on a busy machine.
