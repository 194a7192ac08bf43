# Late leavers spent their notice on seeds, and were killed with the save

**How it showed.** An independent tester of the saves asked for four of eight nodes with 40 s of notice, and killed them when that was up. A node's tiles needed 50 s to cross its link, and 90 s to reach the store.
The job went back to step 0, though the tiles that had both copies on the leavers could have crossed in under half the notice.

**Cause.** A deep drain protected the kept save only by a whole new one, or by the disk. Nothing moved its last copies.

**Fix.** Once the seeds are seen to be too slow, the nodes that stay fetch one copy of each such tile, with the priority of a repair. See [the second place](../the-second-place.md#when-time-is-short).

**Cost.** A release that is late anyway becomes later, by the time of those copies. If they too need longer than the notice, and the disk does, a kill still costs the save: no order of work can help that.

**Test.** `ShortOfTime.LeaversWhoseSeedsCannotArriveSendTheLastCopiesFirst`.
