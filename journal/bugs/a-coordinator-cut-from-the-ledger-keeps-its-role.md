# A coordinator that alone was cut from the ledger held the job

**How it showed.** One link broke, between the coordinator's machine and etcd's. No node was then released, and after a loss the job stood while `status` said `running`.

**Cause.** The coordinator took its own view for everybody's, and no member stands against a coordinator that answers.

**Fix.** Another member makes its calls. See [the decision](../ledger-detour.md).

**Test.** `CoordinatorState.OneThatAloneIsCutFromTheLedgerStillReleasesAndRecovers`.
