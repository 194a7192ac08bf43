# A leaver was late with no warning, if the ledger went after its drain

**How it showed.** Found by the check of the promises. etcd was killed just after a drain's commit. The leaver, due in 15 s, was released after 26 s, and no warning named it.

**Cause.** The coordinator had already taken it out of the record that it was trying to write, and looked for leavers only there.

**Fix.** While the ledger is away it looks in the last record that was written too.

**Test.** `Releases.ALeaverThatWaitsOnlyForTheLedgerIsWarnedOf`.
