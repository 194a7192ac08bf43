# A commit that was a little late missed its boundary, and cost a release a whole superstep

**How it showed.** Found by a test of estimates in the simulator. With no fault, about one release in a hundred took a superstep longer than its estimate: 14.8 s for 8.2 s.

**Cause.** A superstep's end waits a moment for a commit to reach the ledger. That moment was counted from when the new owners *should* have been ready. If they were ready a moment later, none of it was left.

**Fix.** It is counted from the commit, within the same stall budget.

**Test.** `Estimate.OfARunningJobIsGoodToAQuarter/lean`.

**Cost.** The last superstep before a switch may wait up to a fortieth longer.
