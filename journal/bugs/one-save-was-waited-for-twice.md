# One lost save was waited for twice, and past a leaver's deadline

**How it showed.** The simulator found both. In seed 710000760 a job waited 120 s for dead holders, and gave its save up. A newcomer then died, and the job waited another 120 s for copies that it never had.
In seed 800130003 most working nodes were dead. The coordinator waited for them past its own deadline and left, and its successor began again.

**Cause.** The detector waits before an eviction, and the recovery after it. Each loss had a wait of its own, and only the recovery's heeded leavers.

**Fix.** Once a recovery has given the save up, what it has waited comes off any later wait. Both waits ask one function whether leavers allow them to go on, which they always do for 60 s.
Holders that show life in JOB or the ledger are still awaited without end.

**Wrong guess.** We first counted the time from the beginning of the recovery. A minority does all its waiting before that, while the job still counts as running.

**Cost.** If most nodes are paused, and a leaver is due, their save is given up after 60 to 120 s, where it was 120. The manual already said so. A successor still begins the wait again, but a leaver that is due ends it after 60 s.

**Test.** `LongPartition.ASaveThatWasGivenUpIsNotWaitedForAgain`, `ADeadlineEndsAMinoritysWaitForTheDead` and `ButNotItsWaitForTheLiving`, and both seeds as `sim_fresh_*`.
