# What `main()` had put into a thread-local variable was lost

**How it showed.** Found by a test of programs. A Fortran program set a constant in an OpenMP `threadprivate` variable. One process and check mode gave 108626, and every job 75413, with no warning.

**Cause.** One process runs kernels and the loop on the thread of `main()`. A node runs them on other threads, whose variables had their first values. All were wrong alike, so no comparison could tell.

**First fix.** `create` and check mode run [the probe](door-never-compared-a-result.md), on a middle tile and in a corner, on a new thread too. They refuse a program that gives other results there, or crashes, and name the cure.
A node's threads also get room for large thread-local arrays, which used to crash it.

That let a program through if the variable first counted in a tile or a superstep that the probe does not reach, as with sources that begin late.
So a node now looks whether `main()` has changed any thread-local variable of the program or its own libraries. Only then, the node moves to another thread, and keeps that of `main()` for the program:

- The loop runs there, just as in one process. The probe's copy of the process has no such thread, and runs it in place.
- Kernels are run on copies of real tiles, there and on their own thread. If the results differ, three times alike, the job stops with its results in doubt, and names the cure.
  Each tile is due in each of the first 32 supersteps, and then ever less often, down to one in 16, as far as the time allows.
  A kernel that takes over half a second on a tile is left out: two more runs could stall a resize, or pass for a hang.

We had tried to give each thread a copy of what `main()` had set. A test showed that this made correct programs race and give wrong answers, since a number may be a descriptor or a slot that must not be shared. So it was undone.
To refuse every program whose `main()` touches such a variable would stop correct ones, which only use their scratch there.

**What that missed.** It is a sample, so a variable that counts only in a few runs of a kernel, or in a long one, can be missed. To compare every run would put all of a node's work through one thread.
Values that are set with `pthread_setspecific`, or by a library of the system's, are left to the probe.

**Second fix.** The samples are gone. While `main()` has set a thread-local variable of the program that no other thread has, every call is repeated in [a copy of the process](../hidden-state.md), which has the thread of `main()`.
Each thread has a copy of its own, so the work does not go through one. The probe stays, and so does the loop's place.

**Test.** The last seven in `tests/e2e/test_like_one_process.py`, and `tests/e2e/test_hidden_state.py`.

**Cost.** Such a job is about ten times slower, until a kernel sets that variable too. Others pay nothing.
