# What `main()` had put into a thread-local variable was lost

**How it showed.** Found by a tester of programs. A Fortran program set a constant in an OpenMP `threadprivate` variable. One process and check mode gave 108626, and every job 75413, with no warning.

**Cause.** One process runs kernels and the loop on the thread of `main()`. A node runs them on other threads, whose variables had their first values. All were wrong alike, so no comparison could tell.

**Fix.** `create` and check mode run [the probe](door-never-compared-a-result.md), on a middle tile and in a corner, on a new thread too. They refuse a program that gives other results there, or crashes, and name the cure.
A node's threads also get room for large thread-local arrays, which used to crash it.

**Still open.** The program is let through if the variable first counts in a tile or a superstep that the probe does not reach, as with sources that begin late.

We tried to give each thread a copy of what `main()` had set. A tester showed that this made correct programs race and give wrong answers, since a number may be a descriptor or a slot that must not be shared. So it was undone.
To refuse every program whose `main()` touches such a variable would stop correct ones, which only use their scratch there. What is left to try is to run spot checks in a copy of the thread of `main()`.

**Test.** The last four in `tests/e2e/test_like_one_process.py`, of which the last is expected to fail.

**Cost.** `create` and check mode run the probe once more. With the probe of the loop, `create` took about 0.15 s longer for Kestrel on a busy machine.
