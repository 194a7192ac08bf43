# Drains in a row, or a leaver while etcd was away, stopped all saves

**How it showed.** A scheduler swapped one node every few seconds, and no save finished in 190 s. With a leaver and no etcd there were none for as long as that lasted, and no checkpoints either.

**Cause.** In a drain, any save but the drain's own was dropped, and that one cannot count before the commit. A coordinator that had named its successor looked after nothing more.

**Fix.** A save that is overdue goes first once drains have put it off for 120 s, or three times. While etcd is away, saves are of the layout in force and come as usual, also during a handover.
A save that was reported just before a handover is now handed on, where the successor used to drop it. That last flaw was found by reading, and has no test.

**Test.** `LastCopy.DrainsInARowDoNotStarveSaves` and `SavesAndCheckpointsGoOnWhileTheLedgerHoldsUpARelease`.

**Cost.** A drain that meets such a save shares the links with it.
