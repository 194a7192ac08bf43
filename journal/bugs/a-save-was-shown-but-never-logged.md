# `status` showed a save that the history never mentioned

**How it showed.** A fault test failed now and then. The coordinator's mount went stale just after a superstep, and took its way to the ledger with it. `status` showed the next save, but the history had neither its event nor a word about the gap.

**Cause.** A new coordinator warned of missing events only if `step` events were among them. Here the job had stood still, so only the `saved` event was missing.

**Fix.** A new coordinator compares the last save that it was told of with the last one in the history, and warns of the difference. The save itself was never at risk.
It compares only once, so it says nothing if it cannot read the history at first, or had not been told of the save.

**Test.** `MuchOutput.ASaveThatNeitherDiskNorLedgerTookIsNamed`.
