# Beside a slow store, a leaver with no copies was never released

**How it showed.** In the check of the promises, the save had been on two other nodes for a minute. The leaver went by its own clock, with an error, and was logged as lost.

**Cause.** It was still writing its part of a checkpoint, and the two nodes that stayed had each taken one part over already. A deadline ended such a part only if the save was on disk.

**Fix.** The last deadline also ends it if the save can do without that node. The checkpoint begins again on the others.

**Test.** `SecondCopy.ALeaverThatOnlyWritesAPartIsReleasedByItsDeadline`.
