# An eviction that had waited for the ledger took the last copy

**How it showed.** A kernel crashed on one node while the ledger was away. During the outage the node with its other copies died, or left at
its deadline. When the ledger came back, the first node was evicted, alive and with the last copy, and the job went back to step 0.

**Cause.** The eviction was judged once, when it was drafted, and written however much later. Only verdicts on silent nodes lapsed.

**Fix.** The eviction of a sick node that the job needs lapses too, if the ledger has not taken it in half a failure timeout. It is judged
again when the ledger is back, against the copies that there are then.

**Test.** `Exits.AnEvictionThatTheLedgerHoldsUpIsJudgedAgain`.
