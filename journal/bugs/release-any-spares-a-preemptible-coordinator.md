# `release --any` spares a preemptible coordinator

**How it shows.** Found by an independent tester of the core. The coordinator is the only preemptible node of three. `release --any 1` gives back a stable node, though preemptible ones are promised to go first. The job is left more exposed to a preemption than it need be.

**Cause.** `choose_leavers` ranks the spared node, which is the coordinator, last of all, even if it is preemptible.

**Fix.** Preemption ranks first, and the coordinator is spared only among nodes of its own kind.

**Cost.** A handover in such a release.

**Test.** `Releases.ReleaseAnyTakesAPreemptibleCoordinatorFirst`. The unit test `PreemptibleNodesGoFirstThenSparesAndTheSparedLast` asked for the wrong order, and now asks for the promised one.
