# A member that is gone for good can keep the ledger from being founded a third time

**Still open.** An independent tester of partitions found it. It takes several faults.

**How it shows.** Of three members one is gone for good. The other two lose their disks, and found the ledger anew. If one of them then loses its disk again, it exits with 1 after 60 s, and the other has no quorum. The message says to delete `JOB/ledger`.

**Cause.** `has_lost_its_majority()` counts every member that JOB lists, also one that the present founding never had.

**Not tried.** To note in JOB which founding each member belongs to.

**Test.** None yet.
