# A coordinator whose link crawled stood down with the last copy

**How it showed.** In the simulator, the coordinator's link slowed to a crawl, and another node lost power a few seconds before it retired itself. The two had shared tiles, and the save was lost.

**Cause.** A node goes only if those with its other copies have just answered. A crawling coordinator was excused from asking, since its questions would take too long.

**Fix.** It no longer is. But its witness in the speed test watches the ledger, and takes the role as soon as the retirement is there. That successor has a sound link, and asks as usual.
If the ledger cannot be written, the old coordinator waits for its slow answers.

**Test.** `Crawls.TheCoordinatorStaysIfAnotherHolderHasJustDied`.

**Cost.** One node reads the ledger twice a second during a coordinator's speed test.
