# The estimate of a queued release left out its wait

**How it showed.** Found by a test in the simulator. Eight nodes were asked back while four others, the coordinator among them, were still leaving. The estimate was 25 s, and they went after 45 s, well within their deadline.

**Cause.** The new coordinator had judged the first drain before it had measured anything, and far too low. Once that time had passed, those ahead were taken to be gone.

**Fix.** Leavers that have outlasted their estimate are taken to need a boundary and a save still.

**Test.** `Scale.TheEstimateForARequestThatIsQueuedCountsItsWait`.

**Cost.** None. Only the reply changes.
