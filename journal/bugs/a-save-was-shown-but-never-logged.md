# `status` showed a save that the history never mentioned

**How it showed.** A fault test failed now and then. The coordinator's mount went stale just after a superstep, and took its way to the ledger with it. `status` showed the next save, but the history had neither its event nor a word about the gap.

**Cause.** A save was shown once the coordinator had tried the disk and the ledger, even if neither had taken the event. It then died with the only copy. A first attempt at a mend only had the successor warn, and could miss the gap or invent one.

**Fix.** A save is shown only once its event is on disk, or [every working node holds it](output-on-a-full-disk-stops-saves.md). A successor logs it from there, once. A coordinator that hands over meanwhile leaves its successor to wait for that.
Nor is a `saved` event dropped any more when 100,000 others are waiting. The event can now be missing only if the save is lost too, with every node that held it.

**Test.** `MuchOutput.ASaveThatNeitherDiskNorLedgerTookIsLogged`, and `Arrears` in the same file.

**Cost.** While the disk refuses the history, a save is shown one trip through the tree later. The job waits once 200,000 events do.
