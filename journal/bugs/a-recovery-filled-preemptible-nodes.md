# A recovery filled preemptible nodes with cheap tiles

**Found by** a developer, in a stream of reclaims.

**How it showed.** After a rollback some preemptible nodes owned 53 to 63 tiles, and in the simulator 75, where a share is 41. That is about 20 s of seeds, and some were killed in their turn.

**Cause.** Stable nodes take over the lost tiles, and make room by passing cheap ones to their keepers, which are preemptible. Only resizes knew the limit on such a node's bytes.

**Fix.** `spread_among()` keeps to that limit too (`plan/preemptibles`).

**Cost.** Supersteps can be less even after a recovery, until the next balancing.

**Test.** `Preemptibles.AreNotFilledWithCheapTilesByARecovery`.
