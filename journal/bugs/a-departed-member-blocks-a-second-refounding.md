# A member that was gone for good kept the ledger from being founded a third time

**How it showed.** An independent tester of partitions found it. Of three members one was gone for good. The other two lost their disks, and founded the ledger anew. When one of them lost its disk again, it exited with 1 after 60 s, and the other had no quorum.

**Cause.** Since [an earlier fix](a-restarted-ledger-did-not-return.md), `has_lost_its_majority()` counted every member that JOB lists, also one that the present founding never had.

**Fix.** A member notes its founding in `JOB/ledger/NAME.enrolled`. The ledger is also founded anew if half of the present founding's members are wiped. The count over all members stays, since it replaces a founder that dies before it has enrolled anybody.

**Cost.** A member that cannot write that note is missing from the new count. One wiped member of three, and 10 s without a quorum, can then found the ledger anew.

**Test.** `test_a_member_that_is_gone_does_not_block_a_later_founding`, in `tests/e2e/test_ledger_data.py`.
