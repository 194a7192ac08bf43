# The ledger did not return after all its machines had restarted

**How it showed.** An independent tester of the core found it. If one of three members had lost its disk and came back first, it held the others up for 60 s, and then exited. If two had, all three exited.

**Cause.** A wiped member held the folder's lock while it waited for members that needed that lock to start. And [the count of wiped voters](two-lost-disks-ended-the-ledger.md) asked etcd for their names, which a member that restarts without a quorum does not answer.

**Fix.** A member that has its data takes no lock. Wiped members are counted by name, among those that JOB lists.

**Cost.** JOB may list a member that has no vote. The ledger can then be founded anew while its only voter is merely silent for 10 s. That one stops when it sees the new founding in JOB.

**Test.** `test_the_ledger_returns_after_all_its_machines_have_restarted`, in `tests/e2e/test_ledger_data.py`.
