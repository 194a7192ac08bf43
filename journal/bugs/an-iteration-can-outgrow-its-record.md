# Over 44 MiB of results in one iteration stop the job

**Still open.** Found by the author of [coarse fields](../coarse-fields.md), who set the bound.

**How it shows.** A correct program whose loop body reduces a million numbers six times, without returning, fails in the sixth superstep. The message says to let the body return more often. No node is blamed.

**Cause.** A new coordinator rebuilds the body's local variables by replaying the iteration, so every result is kept until the body returns.
These results still travel as one frame on the bulk lane: to a new holder of the first tile, and to a successor. A frame may have 144 MiB.

**Why it stays.** [Long messages go in fragments](an-iterations-results-block-the-job.md) only on the control lane, so a recovery no longer needs the bound, but a save and a handover do.
Without it, the transport would refuse the frame in the midst of a resize. Fragments on the bulk lane would only move the bound, since the results are also held in memory and in a checkpoint's manifest. They were not tried.

**Read, and not shown.** The bound leaves room for three iterations' results in a frame. A successor is sent those of the current iteration, the last save, the next save and a checkpoint under way. If those are four iterations, each with over 36 MiB, its frame is too large.

**Test.** `test_an_iteration_may_have_over_44_mib_of_results`, in `tests/e2e/test_coarse_fields.py`, which is expected to fail.
