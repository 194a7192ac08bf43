# A coordinator that is paused, or whose mount hangs, reports late

**Still open.** Found by an independent tester of the promises. Nothing is lost, and no event is untrue.

**How it shows.** In the round `sicksmall` 1400031, a hung mount held a `saved` event back for 23 s. In `stops` 1705002, a paused coordinator logged two `released` events 7 s after their nodes had gone.
Neither came again when those rounds were played once more. Staged in the simulator, the delays are 12 and 3 s.

**Cause.** Only the coordinator writes the history. Its events wait until it can, or until it has been replaced. A leaver may learn of its release from the ledger before that.

**No fix was tried.** A second writer would have to agree with the first on the order of events.

**Tests.** The first two of `tests/scripted/late_reports_test.cpp` are expected to fail.
