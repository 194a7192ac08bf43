# On a full disk, a simulated job saves a little less than its test asks

**Still open.** Found by a review of [the checks that had been eased](../eased-checks.md). No event or save is lost, and no promise to users rests on the figure.

**How it shows.** The tests `Arrears` fill the disk of a job that prints 64 KiB in each superstep, and ask for 17 saved supersteps in about 12 s. Three cases of eight have 15 or 16.

**Cause.** A save takes about as long as the two supersteps between saves, so a small delay puts one off. Over 20 seeds the job had saved 17 to 25, and 16 to 25 once events carried numbers. The second case began to miss with [the reconciler](../reconciler.md). The third began with [drains side by side](../streams-of-reclaims.md), though it has no drain: tallies grew by a few bytes. None was traced further.

**No fix was tried.** The tests had been made to wait for the 17th, and no longer do.

**Tests.** `Arrears.TheyOutliveOneCoordinatorAfterAnother`, and one case of `Arrears.ASuccessorThatHasNeverWorkedCollectsThem`, are expected to miss the count, and must pass every other check.
