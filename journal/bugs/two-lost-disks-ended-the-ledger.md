# The ledger never returned after two of its three members had lost their disks

**How it showed.** Found by an independent tester of the promises, in the rounds `trio` 978053 and 1002178. The job computed on, but no join, release or recovery ever ended.

**Cause.** A member without data has to be replaced by a vote, and the one voter that was left could not hold it.

**Fix.** Such a member marks itself as wiped, in `JOB/ledger`. If half the members are marked, and the ledger has been silent for 10 s, one of them founds it anew. The others drop their data and join it. The nodes then write it again, as they do any empty ledger.
A member that is only away marks nothing, so no partition can found a second ledger.

**Not chosen.** etcd's `--force-new-cluster` would keep the survivor's data, but that may be behind, which the nodes must allow for anyway.

**Cost.** Events that only the old ledger held are lost, if the history's disk fails too. The first fix [failed if the third member restarted too](a-restarted-ledger-did-not-return.md).

**Test.** `test_the_ledger_returns_after_two_of_three_members_have_lost_their_data`.
