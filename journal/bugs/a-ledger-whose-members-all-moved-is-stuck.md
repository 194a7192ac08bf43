# A ledger whose members all restart at new addresses does not return

**Still open.** An independent tester of partitions found it.

**How it shows.** All three members come back with their data, each at a new address. They never meet, and exit with 1 after 120 s. The job cannot recover meanwhile. If one keeps its address, the ledger returns.

**Cause.** `update_peer_urls()` tells etcd of the new addresses, which needs a quorum.

**Not tried.** To found the ledger anew, as after the loss of most disks. That drops sound data, so the members must be sure that they cannot meet. JOB does not record which addresses etcd knows, and without that this looks like a partition.

**Test.** `test_a_ledger_returns_though_all_its_members_have_new_addresses`, in `tests/known/test_lost_contact.py`.
