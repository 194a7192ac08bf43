# What `main()` had put into a thread-local variable was lost

**How it showed.** Found by a tester of programs. A Fortran program set a constant in an OpenMP `threadprivate` variable. One process and check mode gave 108626, and every job 75413, with no warning.

**Cause.** One process runs kernels and the loop on the thread of `main()`. A node runs them on other threads, whose variables had their first values. All were wrong alike, so no comparison could tell.

**Fix.** `create` and check mode run [the probe](door-never-compared-a-result.md), on a middle tile and in a corner, on a new thread too. They refuse a program that gives other results there, or crashes, and name the cure.
A node's threads also get room for large thread-local arrays, which used to crash it.

That let a program through if the variable first counted in a tile or a superstep that the probe does not reach, as with sources that begin late.
So a node now looks whether `main()` has changed any thread-local variable of the program or its own libraries. Only then, the node moves to another thread, and keeps that of `main()` for the program:

- The loop runs there, just as in one process. The probe's copy of the process has no such thread, and runs it in place.
- Kernels are run on copies of real tiles, there and on their own thread. If the results differ, three times alike, the job stops with its results in doubt, and names the cure.
  Each tile is due in each of the first 32 supersteps, and then ever less often, down to one in 16, as far as the time allows.
  A kernel that takes over half a second on a tile is left out: two more runs could stall a resize, or pass for a hang.

We had tried to give each thread a copy of what `main()` had set. A tester showed that this made correct programs race and give wrong answers, since a number may be a descriptor or a slot that must not be shared. So it was undone.
To refuse every program whose `main()` touches such a variable would stop correct ones, which only use their scratch there.

**Still open.** It is a sample, so a variable that counts only in a few runs of a kernel, or in a long one, can be missed. To compare every run would put all of a node's work through one thread.
Values that are set with `pthread_setspecific`, or by a library of the system's, are left to the probe.

**Test.** The last seven in `tests/e2e/test_like_one_process.py`. The case `brief` is expected to fail.

**Cost.** `create` and check mode run the probe once more. With the probe of the loop, `create` took about 0.15 s longer for Kestrel on a busy machine.
A program whose `main()` has changed such a variable pays up to a second on each node, and then a hundredth of its time, and two wakings of a thread for each decision of its loop. Others pay nothing.
