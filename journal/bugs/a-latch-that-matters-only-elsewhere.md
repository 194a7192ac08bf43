# A latch that matters only on another node could be missed

**How it showed.** It was found by reasoning. A loop has `if (!on && t > t0) on = true`, and a kernel reads `on` in one superstep, much later. A node that did not run the loop computed that superstep without it.
Likewise a kernel has `if (!bad && x > limit) bad = true`, and only the loop reads that, on another node, or in a decision that it has made ahead of its time.

**Cause.** The call that sets a latch looks exactly like one that builds a table or warns once, which are correct. Kernels were held against the loop's latch for two supersteps, and then only by samples. A kernel's latch did not travel at all.

**The first fix.** What kernels set travels to the loop, and a decision that depends on it stops the job.
[Each kernel call in a process that lacks a value is compared](../values-set-once.md#readers-on-other-nodes), and supersteps that ran before the word came are run again.

**That left it open** where a kernel fills more than eight words of an array, and another node's kernel reads those without looking at their flag. The cursor has no room for the values, so the copy is given made-up ones, in the four longest rows within 256 KiB.
That shows any arithmetic on them. It misses `if (codes[i] == 3)`, for which only the true value differs from none. To see that, the memory itself would have to go to every node and into every save, as for state on the heap.
It is also open where a kernel sets a thread-local flag. Threads differ in their scratch from the first call on, so every call of every program with scratch would have to be compared. Even one process has no single answer there, if it has two threads.

**Fix.** All that is gone. Under [the freeze](../the-freeze.md), the call that sets the latch is refused.

**Tests.** `LATCHES` in `tests/e2e/test_hidden_state.py`, with `array-of-codes` and `own-flag`.
