# `status` showed a save that one loss would have taken

**How it showed.** In the simulator, in three of 7,000 jobs with faults that last. No save was lost.

**Cause.** A damaged copy had been found, and the save that was to mend it kept failing. Or a recovery had gone on from a later save than the one reported, which had one copy so far.
Or a coordinator woke from a pause, and answered before it had learnt that it was deposed.

**Fix.** In the first two cases `status` shows no saved step, and `exposed`, until there are two copies again. A coordinator that has just woken has the client ask again, for 0.7 s.

**Test.** Seeds 202956, 200973 and 202056 in `tests/sim/regressions-other-mixes.txt`, and `SavedStep` in `tests/scripted/copies_test.cpp`.
