# A full disk left gaps in the history

**How it showed.** After four seconds of a full disk and the coordinator's death, 150 supersteps and their saves had no events. After 100,000 supersteps on a full disk, even
`released` and `joined` were dropped, and `release --wait` never returned.

**Cause.** `step` and `saved` events waited only in the coordinator's memory. The bound on that queue was applied to decisions as well.

**Fix.** Decisions are never dropped. While the disk fails, each save puts the waiting `step` and `saved` events into the ledger, abridged to first and last step and the saves
between. A successor writes them out, with evenly spread times. They are still missing, with a warning, if the ledger was away as well, or beyond 100,000 waiting events.

**Test.** `MuchOutput.ACoordinatorThatDiesLeavesThemInTheLedger`, `ACoordinatorThatLeavesHandsOnTheSuperstepsThatTheDiskRefused` and `ManyEvents.ADecisionIsLoggedHoweverManyEventsAreWaiting`.

**Cost.** While the disk fails, one more write to the ledger for each save, and up to 64 kB more in the record.
