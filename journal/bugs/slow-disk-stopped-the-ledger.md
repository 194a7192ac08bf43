# A disk whose syncs took 2 s stopped every release

**How it showed.** While each sync in JOB took 2 s, no node was released and no loss was recovered, though the disk worked.

**Cause.** The private etcd keeps its log there. Each call to it was given up after 1.5 s, and tried again, which put another sync in its
queue. Every write succeeded, and none was seen to.

**Fix.** After 1.5 s the caller asks etcd for its status, which needs no disk. While that shows the same leader, it goes on waiting, for up
to 30 s. A member that is silent, or has had an election, is given up as before.

**Test.** `Gateway.WaitsForAnEtcdWhoseDiskIsSlow`.

**Cost.** It takes 2 s in place of 1.5 s to give up a member that has fallen silent. On such a disk the release of a coordinator still took
27 s.
