# A disk whose syncs took 2 s stopped every release

**How it showed.** While each sync in JOB took 2 s, no node was released and no loss was recovered, though the disk worked.

**Cause.** The private etcd keeps its log there. Each call to it was given up after 1.5 s, and tried again, which put another sync in its
queue. Every write succeeded, and none was seen to.

**Fix.** After 1.5 s the caller asks etcd for its status, which needs no disk. While that shows the same leader, it goes on waiting, for up
to 30 s. A member that is silent, or has had an election, is given up as before.

**Test.** `Gateway.WaitsForAnEtcdWhoseDiskIsSlow`.

**Cost.** It takes 2 s in place of 1.5 s to give up a member that has fallen silent.

**Still open.** On such a disk a release takes about 25 s, and that of a coordinator about 30, since each of its several decisions waits for etcd. With a notice of 30 s, the coordinator missed it in two runs of five, and exited with 1.
The default of 120 s leaves room. `test_a_coordinator_goes_at_short_notice_though_each_sync_of_etcd_takes_2_s`, in `tests/known`, gives 20 s and is expected to fail.
