# A save was reported after one of its holders had left

**How it showed.** In the simulator, `layout` showed a tile of the saved step with one holder, while the job did not call itself `exposed`.

**Cause.** A leaver went at its deadline, before the save that it had a part in had its second copies. When the other nodes had all theirs, the tally said that the save was whole, since it counts only those who are left.

**Fix.** A save does not count as safe or whole once a node of its layout has gone. It is dropped, and another is made.

**Test.** Seed 12007683 of the regressions. It has no script: the save has to outlast two drains.
