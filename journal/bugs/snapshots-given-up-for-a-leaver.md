# Snapshots were given up for a leaver, some without a word

**How it showed.** With no room for snapshots for 25 s, and a node due back in 60, 80 of 150 snapshots were given up, and the node left no sooner for it.
If another node then died, more vanished with no `snapshot_lost` event.

**Cause.** Once half a leaver's time had gone, the job stopped waiting for its snapshots, and let saves go ahead of those that were not on disk. No replay could then reach them.

**Fix.** That exception is gone. The job waits for its snapshots, and no save counts beyond one that is not on disk, so a replay can always take it again.
The simulator and the fault tests no longer excuse such a loss.

**Test.** `Snapshots.NoneIsGivenUpForALeaver` and `Snapshots.NoneVanishesIfANodeIsLostWhileAnotherIsDueBack`.

**Cost.** While the disk refuses snapshots, a leaver cannot be drained by supersteps, and may be late.
