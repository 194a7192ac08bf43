# Whoever may write to a site's etcd can hold a job up

**How it showed.** With `--etcd`, someone who fills that etcd, or writes over the job's record without pause, holds up releases and recoveries for as long as they keep at it. No answer changes.

**Cause.** Every change of the job's members is agreed by a write to the ledger, and a site's etcd is the site's to guard.

**Still open.** A job can tell a forged record from its own, but cannot make a store take its writes. It could lift etcd's alarm, which is not its to lift, and the alarm comes back with the next write while etcd is full.
Nor can the job move to another ledger, since its nodes would have to agree on that move without one. The mend is a ledger that others cannot write: the private one, which is the default, or etcd's own access control.

**Test.** `test_another_user_of_a_sites_etcd_holds_up_no_release` in `tests/e2e/test_ledger_data.py`, expected to fail.
