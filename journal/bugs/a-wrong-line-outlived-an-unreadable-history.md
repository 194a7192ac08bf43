# A faulty node's lines stood if the history could not be read during the replay

**How it showed.** Found by an independent tester of leads. A node logged wrong numbers, and all processes were killed. The oldest file of the history could not be read while a sound node replayed. The job finished with the wrong lines.

**Cause.** After three tries the comparison was given up, and the first run's output stood.

**Fix.** Output that cannot be compared counts as different, so the replay's takes its place. The cost is a `superseded` event where nothing may have differed.
The simulator then met that cost whenever the whole disk refused reads (seed 11432 of `--weather storm --failing-disk`), and for a time its checker excused it. That broke the promise that equal lines have no such event.
Now a try counts only if the history's end can be read. Otherwise the replay waits, and says so: such a disk would take no new events either.

**Test.** `MissedErrors.NorIfAnOldFileOfTheHistoryCannotBeRead`.
