# The time of each phase: a first attempt

**The problem.** The first question of every port is where the time goes, and `status` cannot say.

**What was tried.** Commit 829995eb keeps each phase's totals, and the time of the last save, in every order, so that a successor has them. It works on real jobs. It is in the history, but not in the product.

**Why not.** The simulator charges for each byte of an order, so every simulated story changed a little. Three tests then failed, and none has been traced:

- `Scale.NewcomersWithNoTimeToSpareAreInUseSoonAfterTheirSeeds` took 15.22 s, against its limit of 15.
- `Absentees.OneThatIsBackAloneWritesTheSaveBeforeTheJobSuspends/1` wrote two checkpoints in place of one.
- `Crawls.TheCoordinatorIsNamedThoughEachWriteToTheLedgerTimesOut/3` had no `sick` event.

On an earlier base, seed 618 with `--snapshots` also had a late leaver. These may be faults that today's timing happens to miss, so they are worth tracing from that commit.

**Not tried.** Handing the totals over only in a succession and a manifest, which adds nothing to an order.
