# The early cut: seeds that outlive a crash

A deep drain now orders its cut before its seeds, and takes every seed at the cut's step. The worst kill that we tried in 64 to 14 then costs 14 s, not 40. It needs supersteps of seconds, and loses up to a fifth more node-seconds when nothing crashes.

## The problem

[On 256 machines](where-the-time-goes.md) a crash threw away 22 to 31 s of seeds. They were of several supersteps, and later than the kept save, so no recovery could use them.
The drain's own cut counted only after the seeds, a boundary and the survivors' second copies. In the simulator that window was 45 to 50 s long, and a crash cost 69 s from its moment.

A share is one node's state, or 7.8 s of a link. A survivor must take in 3.6 shares of seeds and 4.6 of second copies: 63.5 s. Faces add 4 to 5 s with tiles as small as the testbed's. So the floor there is 68 s.

## Designs

All but the last are arithmetic.

| Design | Why not |
|---|---|
| Move the kept save's copies first, and seed afterwards | 10.7 shares, or 84 s on the wire, in every reclaim |
| Seed from the kept save's copies, and replay | Survivors replay 4.6 times as slowly as the job ran, and the faces are gone |
| Keep the shadows through the rollback, until the replay reaches them | That takes as long as the save is old, which is mostly longer than the seeds took |
| Cut at the request, and serve seeds from the cut and a log of faces | It works for any superstep. But survivors idle while they wait for tiles, and so owe 5 to 12 s that the stall budget pays slowly |
| An ordinary save at the request, whose copies then move as in a shallow drain | The same bytes as ours, but the record would list thousands of moves |
| **Take all seeds at one step, and make that the cut** | Built |

An owner can offer step *s* from when it has computed it until it must compute the next. The drain may slow the job to its new pace anyway, so that is nearly two new supersteps: 37 s at the target size, for 29 s of seeds. There is no log and no debt.

1. The cut is ordered once the seeds that are left fit in that window. The superstep before it is held, for at most a new superstep and half the stall budget.
2. In the next, leavers compute a tile only when it has been seeded. A seed that is too late crosses twice, as before. If a quarter are, the cut is given up.
3. The cut must be whole after any one loss, and the survivors' links are full. But leavers receive nothing, so they hold **reserves**, of each other's tiles and of the survivors'.
4. The record names the cut once its events are safe. A recovery takes it if it is whole, and has at most twice as many sole copies as the kept save. No release rests on it before it is kept.
5. A copy that is pinned from a shadow which has yet to match is neither listed nor served before the switch, and a rollback drops it.

It is used only if two thirds of the nodes go, and the wire needs between a third of the notice and all of it. A shorter drain has time to begin again. A longer one needs its links for the seeds: with reserves beside them, `Transfers.ADrainThatStandsStillOnlyForItsUsualWaitDoesNotStall` stood for 70 s.

## Figures

Seconds to the last release. The simulator, one seed: 64 to 14, with 1,728 tiles, 64 MiB a node, 72 Mbit/s and supersteps of 4 s.

```
build/bin/bellows-story '{"nodes": 64, "tiles": 1728, "state_bytes": 4294967296, "link_mbit": 72,
  "plan_s": 0.05, "rest_steps": 9, "acts": [{"release": 50, "crash_after_s": 30}]}'
```

| A crash after | None | 10 | 17 to 20 | 30 | 36 to 40 | 45 | 60 |
|---|--:|--:|--:|--:|--:|--:|--:|
| A survivor's, before | 74 | 78 | 89 | 99 | 109 | **114** | 87 |
| Now | 74 | | 86 | 83 | 87 | 88 | |
| A leaver's, before | | 91 | 82 | 93 | 103 | **108** | 74 |
| Now | | | 79 | 77 | | | |

The rows for now were taken as the work went on. The last version gave 75.0 with no crash, and 83.0 with one after 22 s. Node-seconds lost with no crash rose from 2,860 to 3,320.
Behind 2:1 uplinks it gave 77.0 against 73.6, and lost 3,800 against 3,130. **There a crash after 30 s still went back to the kept save,** and ended at 99 s. We did not trace why.

Real processes on capped links, paced by sleeps, on a crowded machine; one run each, all exact. `links` in `bench/run.py --brief` is the share of the survivors' links in use, where 0.96 is a full one.

| | Last release, s | Links | Stall, s | Estimate, s |
|---|--:|--:|--:|--:|
| `deep`, before | 79.6 | | 0.3 | 79.9 |
| `deep` | 79.5, 76.3 | 0.89 in the second | 0.9, 0.5 | 78.6, 74.4 |
| With Kestrel, 48 MiB a node, 54 Mbit/s, 4.7 s | 75.8, 74.8, 74.8 | 0.86 to 0.87 | 0.1 to 0.2 | 73 to 77 |
| `deep-crash-late`, which [had taken 107](a-crash-in-a-reclaim.md) | 87.8 | 0.85 | 0.1 | |
| Eight nodes to two, one core each, real compute | 60.2 | 0.91 | **2.4** | 63.8 |

In that stall a survivor's one core computed the shadows, hashed them and took in tiles, and the job had warned of it.

No seed was sent twice in 52 reclaims of nine nodes to two on uncapped links, with 96 or 256 MiB a node and stall budgets of 0.3 or 0.5 s. The rule that sends them afresh was not changed, and the fault was first seen with 512 MiB.

## What each change gave

| Change | Simulator | Real processes |
|---|---|---|
| The early cut and its reserves | Worst crash 114 to 88. No crash 74.2 to 78.2 | No crash: 79.6 before, 79.5 and 76.3 after |
| Keepers fetch the survivors' tiles from the reserves, since nodes that both send and receive filled only 72% of their links | 78.2 to 74.4, with the next | 75.8 to 74.8 with Kestrel, with the next |
| A late seed's copy goes ahead of those that only free a leaver | | Without it, one cut counted at 72 s, not 45 |
| The order tells a successor the links' rate | The coordinator's crash: 119 to 88 | |
| The last leavers are taken in no common order. Reserves crossed one at a time too, in 55ba8e75 | With that the reserves were not across after 33 s, so it was taken out | 74.8 and 74.8: **no gain shown,** on a crowded machine. The mean release went from 64.9 to 63.8 |

**The first version lost a save,** which an independent tester found. Reserves lay in their owner's rack. A rack that died node by node, which is one fault, first made the job go on from the cut, and then took both copies of it.
Reserves now lie as far apart as a save's copies. And a recovery takes the cut only if it would outlast the lost node's host, its rack and a preemption, wherever the save would (`tests/scripted/early_cut_test.cpp`).
So if a preemptible leaver crashes, and the save would outlast all such nodes, the seeds are lost as before.

A new coordinator had taken the links to be 1 Gbit/s or more, so it gave up the fetch after 10 s and began a second drain.

A profile of the simulator with 256 nodes showed that a coordinator in a repair looked at every tile's holders for each message. It now does so only after a copy or a node has gone.

## The guard

The checkpoint that guards a deadline is given up a failure timeout after it was last wanted, if no leaver is left and the save has two copies. On the machines it had gone on for six minutes.

## What is left

- **Short supersteps have no early cut.** With 0.5 s the window is under 3 s, and a crash at 40 s still ends at 109 s. The fourth design above would mend that.
- **Shallow drains still lose their seeds,** and a recovery's plan still ignores the cap on a preemptible node's bytes.
- **Links are 70 to 80% full in the first 10 s,** while the reserves cross, and empty out over the last 5. Each costs 3 s. We guessed that full uplinks delay the grants, but sending reserves one at a time changed nothing.
- **Node-seconds.** The held superstep costs about one superstep of the old size. If reserves counted for releases, half of the leavers could go 15 s sooner and more than pay for that. It was not built.
- **The estimate was not changed.** It is within 6% of these runs. On the machines it was 63 s, which is the wire's time with no face and no gap, so we take the links' best half second to have been measured too high there. With uncapped links on one machine it was mostly 10 to 80% long, and at worst 170%.
