# The loop's state on the heap could be lost before it first mattered

Found by an independent tester of the fixes for wrong answers. The answer was wrong in silence.

**How it showed.** A loop sets a flag in an allocated array in iteration 5, and first heeds it in iteration 150. The coordinator is released in between. The job finished without the flag.

**Cause.** [The witness](../loops-witness.md) compares decisions, so it sees state only when that is used. After a takeover neither the successor nor its copy had the flag, and they agreed.

**The first fix.** An iteration that changes a new place on the heap is kept in the cursor, as a [landmark](../loops-witness.md#landmarks). A successor also holds each decision against a copy that has run those.

**Cost.** Up to 2 KiB in each cursor. After a takeover, a loop that has landmarks is checked twice, and its first decision waits up to 0.5 s.

**That left it open** for a count on the heap that matters only once it is large. Every iteration adds to a count, so only a replay of them all could show it.

**Fix.** Landmarks are gone. Under [the freeze](../the-freeze.md), the first iteration that changes the heap is refused.

**Test.** `test_the_freeze_stops_the_iteration_that_sets_it`, in `tests/e2e/test_loop_state.py`, with the way `count`.
