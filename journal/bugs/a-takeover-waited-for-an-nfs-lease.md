# On NFS 4, a takeover waited for the dead machine's lease

**How it showed.** The coordinator's whole machine was frozen. Its successor was elected on time, and then did nothing until about 90 s after the freeze. With [NFS 3](../nfs.md) it went on at once.

**Cause.** The successor opened its predecessor's part of the history for writing, which only a local disk needs. The dead machine had a delegation for that file, so the server held the opening until its lease ran out.

**Fix.** On a network file system the file is opened only for reading.

**Test.** `test_a_takeover_does_not_wait_for_the_lease_of_a_dead_machine` in `tests/nfs`, whose server gives leases of an hour.
