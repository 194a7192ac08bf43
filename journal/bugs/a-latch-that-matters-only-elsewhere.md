# A latch that matters only on another node can be missed

**How it showed.** It was found by reasoning. A loop has `if (!on && t > t0) on = true`, and a kernel reads `on` in one superstep, much later. A node that did not run the loop computed that superstep without it.
Likewise a kernel has `if (!bad && x > limit) bad = true`, and only the loop reads that, on another node, or in a decision that it has made ahead of its time.

**Cause.** The call that sets a latch looks exactly like one that builds a table or warns once, which are correct. Kernels were held against the loop's latch for two supersteps, and then only by samples. A kernel's latch did not travel at all.

**Fix.** Every node is given the loop's latch, from its superstep on. What kernels set travels to the loop, and a decision that depends on it stops the job. [The journal](../values-set-once.md#latches) has both.

**Still open,** where the reader is a kernel and the latch cannot be given to it:

- The branch that sets the loop's latch also allocates, writes to the heap or leaves a file open. That is just what a correct table does, whose flag must not travel. It is missed if a kernel reads it only briefly and later.
- A kernel sets the latch, and only a kernel in another process reads it. That may have run before any word of it could come.

Only a watch on every read, or a second run of every call, would tell these from correct programs. Check mode finds the first kind.

**Tests.** `tests/e2e/test_latches.py`, of which `test_a_latch_that_cannot_travel_is_missed` is expected to fail.
