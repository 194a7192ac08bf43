# A recovery gave tiles to a node that had gone, and never ended

**How it showed.** In the simulator, once in 30,000 runs with many faults, a job stayed `recovering` for good, with healthy nodes and no warning.

**Cause.** A leaver's deadline came while the recovery's layout was being planned. It was released, and the plan, which still named it, was then committed.

**Fix.** A plan that names a node which no longer works is thrown away, and made again.

**Test.** `Ladder.ARecoveryGivesNoTilesToALeaverThatWentWhileItWasPlanned`.
