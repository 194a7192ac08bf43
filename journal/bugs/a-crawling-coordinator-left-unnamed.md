# A coordinator whose link crawled left without being named as sick

**How it showed.** A fault test failed once. The coordinator stopped and the job went on, but the history said only that it was lost.

**Cause.** It logged `sick` itself only if it could take that event back from the ledger, which it cannot during a call. After half a failure timeout it stopped, named or not.
A call can take longer than that, as when a write is queued behind a read and both time out. The failed run does not show its calls, but a script with one long call fails in the same way.

**Fix.** If the record does not say why by then, it logs the event in any case, and gives the history up to a second to take it. If the ledger takes that last write after all, the node can be named twice.

**Test.** `Crawls.TheCoordinatorIsNamedThoughOneWriteToTheLedgerOutlastsItsWait`.
