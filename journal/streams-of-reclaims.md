# Streams of reclaims

**The redesign that this page describes is not in the product.** It is commit `f7edbc69`, the last of five that main's history holds by a merge which takes none of their changes. To go on, apply `3bcf4edc^..f7edbc69` again. "The branch" below means those. It misses its target and fails some tests, which are listed below. Only the simulator's scene is in the product.

## The problem

There is one drain at a time, each request aborts it, and saves wait behind it. So requests that come faster than a drain ends stop the job.

The scene has 64 paced Kestrel nodes with `--skew`, 8 MiB each, on links of 9 Mbit/s. Of those, 48 are preemptible. For ten minutes one goes every 10 s with 30 s of notice, and is killed if it is late. Once eight go together, and once one goes with no notice. Each is replaced a minute later.
*Useful* is the work in the supersteps gained, over the node-seconds held. The target is 85%, with no node killed.

The simulator plays the same scene (`tests/scale/fleet.cpp`). A run takes one to three minutes of one core:

```
build/bin/bellows-story '{"nodes": 64, "tiles": 2352, "state_bytes": 536870912, "link_mbit": 9,
  "halo_bytes": 8, "skew": true, "plan_s": 0.05, "latency_s": 0.0002, "stream": {"lasts_s": 600,
  "stable": 16, "burst_turn": 20, "burst": 8, "crash_turn": 40, "replaced_after_s": 60.5}}'
```

Its costly regions are smaller than Kestrel's, so its costliest tile takes 2.8 s, and not 2.1.

## The design

A drain is *shallow* if the leavers hold up to 30% of a save's copies. Deep drains are as they were, with their queue.

1. **Resizes are disjoint sets of moves,** each planned for the layout that the others will leave. The target moves from the drain to the record, and is the layout after all but the waves. The record asserts that. A resize that is ready alone commits a layout of its own, and the target is made again. Nodes report on each resize separately.
2. **A request aborts no shallow drain.** Moves to the new leaver are only taken out of it, which cannot make an old report wrong. Those tiles get a small drain of their own.
3. **Copies move apart from any layout.** The record lists who fetches each leaver's copies of the kept cut and of the next. A leaver goes when the catalog has two other holders, as far apart, for what it holds of both. This replaces the moving of the kept cut to a drain's target.
4. **Saves go on** beside shallow drains. One is given up only for a leaver that has 2 s left, and not once saves are starved.
5. **A leaver's link is reserved for its seeds,** and a receiver fetches for the earliest deadline first.
6. **A newcomer takes the leaver's place.** A drain that has only begun is planned again for it, and a wave that has only begun is taken over.
7. **Balancing runs beside drains,** but only takes cheap tiles off overloaded nodes.

Three other designs were rejected on paper. A queue of drains that are never aborted needs two drains' time, or 30 s. Drains with disjoint receivers fail in small jobs. A kept cut that follows each new layout also moves what every wave moved, and newcomers do not know the old layouts to fetch from.

## Figures

The rollbacks include the one for the node that has no notice. Each is one run unless a range is given, on a machine with three to five times as many runnable threads as cores. The steps were not measured one at a time, so no gain can be given to any one of them.

| Code | Scene | Useful | Killed | Rollbacks | Saves |
|---|---|--:|--:|--:|--:|
| `e699a4ad` | Real | -6% | 13 | 13 | |
| `e699a4ad` | Simulated, with halos twice as large; 2 seeds | -1 to 4% | 12 to 13 | 13 | 0 |
| `e699a4ad` | The same with 120 s of notice | 50 to 59% | 0 | 1 | 5 |
| 1 to 4, and 6 | Simulated, with those halos; 3 seeds | -4 to 5% | 8 to 19 | 8 to 11 | 1 to 2 |
| 1 to 4, and 6 | Real, the first 110 s | 61% | 0 | 0 | 0 |
| With unlimited balancing too | Real, stopped after 400 s | none | 5 | 6 | 4 |
| All but the last fix to 5 | **Real** | **10%** | **5** | **5** | **1** |
| The same | Simulated, the first 170 s | -3% | 2 | 2 | 0 |
| The same | Simulated, the first 170 s, **even load** | 92% | 0 | 0 | 1 |

In that real run 60 nodes were released, in 13 to 28 s in its first two minutes. Requests overrode 2 resizes, against some 40 before. But every rollback went to the one save, so little was left.

## What failed, and wrong guesses

- **A save starved the seeds.** The weights of 128 to 1 hold only while the urgent flow makes real use of the link. A seed's window that opens behind a save's queue never gets that far. Real leavers sent 1 to 3 MB of seeds in a superstep, in place of 6. This did not show while drains withdrew every save.
- **The reservation that mends that deadlocked.** A seed that was pulled for a wave, before its owner was asked for, was held back for ever. Seven pinned seeds found it.
- **A hang.** A shadow takes faces from a neighbour that its node owns, and tells its source not to send them. Another resize can now take that neighbour away first. `Subscriptions::layout_changed()` asks for them again. It has no script yet.
- **Giving up the next save for a late leaver starved saves for good.** `LastCopy.DrainsInARowDoNotStarveSaves` caught it.
- **Balancing the whole job beside drains** moved 600 tiles, made supersteps 8 s long, and cost a leaver its deadline.
- **We took the scene to run at 4 s a superstep. At rest it runs at 5.5 s,** in three runs of three, with no balancing begun. That is 73% useful before any node is taken. We suspect, but have not shown, that some node owns only costly tiles: `limit_overlap` lets no other node take one beside its own.

## Tests on the branch

No campaign found a wrong answer or a lost save: 2,000 fresh seeds with `--last-copy`, and 1,000 of a new mix, `--stream`, passed. The new scripts in `streams_test.cpp` and the protocol's unit tests passed a few edits before the last. The whole set of scripts has not been run on the last commit, and no test of real processes has been run. These fail:

- `Estimate.OfARunningJobIsGoodToAQuarter` for racks and skew, and `SharedLinks.TheEstimateIsGoodToAQuarterWhoeverLeaves`. Not traced. The estimate does not know that a leaver now also sends its part of the save under way.
- `Scale.TheEstimateForARequestThatIsQueuedCountsItsWait`. Four leavers and eight more are deep for the kept cut, but shallow for the layout. The eight then wait for a new save: 53 s, against an estimate of 23.
- Pinned seed 106539. On very thin links the job's first save is still under way at the leavers' deadline, and one owner asks hundreds of times for a tile that it could not pin. Not traced further.

## What is next

1. **Saves in the stream.** One in ten minutes is what makes each kill so costly. For the first two minutes none was begun. The likely cause is that the budget takes Kestrel's long supersteps for a save's cost. Later ones were not traced.
2. **Spare the leaver its second share.** It sends seeds, the faces that follow them, and then its tiles of the next cut. That is about 25 s of its link in the simulator. A future owner that has a shadow could pin the tile, and serve the keeper.
3. **Costly tiles.** A survivor that takes one needs 1.7 times as long, and can pay its shadow's debt only 1.7 s at a time. It should first give cheap tiles away. The same two rounds should even out the job at rest. Costly tiles could also be kept on stable nodes.
4. Let a cut whose copies are moving stay movable when further leavers make it deep. Then give deep drains the same rules, and delete the queue.
5. The benchmark, beside MPI's checkpoint and relaunch.
6. The branch has yet to be formatted throughout, linted, and given its entry in the changelog.
