# Nothing is released while the ledger is away

**Still open.** Found by comparing the manual with the requirements. No saved work is lost.

**How it shows.** A node is asked back while etcd is away. It stays until its deadline, and then exits with 1, once the save is on disk. No `released` event comes by then.

**Cause.** Tiles change their owner only by a write to the ledger. Without one, a coordinator cannot know that it has not been replaced, and two might commit different layouts.

**No fix was tried.** Give the ledger three members.

**Test.** `ShortNotices.ALeaverIsReleasedThoughTheLedgerIsAway` is expected to fail. `Exits.ALeaverGoesByItsDeadlineWithoutALedger` shows that the machine comes back in time.
