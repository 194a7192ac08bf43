# A newcomer's first spot check stalled a superstep

**How it showed.** Two nodes were replaced by two others. The next superstep of a rare phase, whose tiles take 1.6 s, took 6.4 s where it usually takes 3.2 s.

**Cause.** The tile in the middle is owed a check when a phase first runs, whatever that costs. Each process took its own first run for that.

**Fix.** The loop's record names the phases that the job has run, and the cursor marks a phase's *debut*. The check is owed only then, on whichever node has the tile.
An amended program has its debuts afresh. A newcomer still checks as many tiles as fit into 0.05 s.

**Test.** `SpotChecks.OweALongKernelItsCheckOnceInAJob...`.

**Cost.** Two new fields, `Trail.phases_run` and `Cursor.is_debut`: a byte or so for each phase in every superstep's order.
