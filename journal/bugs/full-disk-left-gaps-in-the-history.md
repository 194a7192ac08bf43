# A full disk left gaps in the history

**How it showed.** After four seconds of a full disk and the coordinator's death, 150 supersteps and their saves had no events. After 100,000 supersteps on a full disk, even
`released` and `joined` were dropped, and `release --wait` never returned.

**Cause.** `step` and `saved` events waited only in the coordinator's memory. The bound on that queue was applied to decisions as well.

**Fix.** Decisions are never dropped. While the disk fails, each save puts the waiting `step` and `saved` events into the ledger, abridged to first and last step and the saves
between. A successor writes them out, with evenly spread times. Beyond 100,000 waiting events, a coordinator abridges its own in the same way, where it used to drop them.
They are missing, with a warning, only if all nodes die while the ledger is away as well, since nothing then has them.

**Test.** `MuchOutput.ACoordinatorThatDiesLeavesThemInTheLedger`, `ACoordinatorThatLeavesHandsOnTheSuperstepsThatTheDiskRefused` and `ManyEvents.ADecisionIsLoggedHoweverManyEventsAreWaiting`.

**Cost.** While the disk fails, one more write to the ledger for each save, and up to 64 kB more in the record.
