# Growing through thin uplinks

When new nodes sit behind thin rack uplinks, copying all their tiles at once fills the uplink with the traffic that keeps the
copies current, and the grow hardly ends. We plan the whole grow once, and then bring in a few nodes at a time. That took a
doubling from 144 s to about 85 s with no stall, and wasted 5-10% fewer node-seconds than stopping the job would. This still
stands.

`grow-racks` doubles a job from 64 nodes onto four new racks, behind 8:1 uplinks of which another job wants
30%. An uplink has 46 MiB a superstep to spare, and must carry 512 MiB of seeds. Stopping the job lost about
5,900 node-seconds when we began. Shadows lose 64 for each second that the newcomers wait, so we aimed at 90 s.

Unless it says otherwise, a figure is one run at full size on an 8-core virtual machine, paced by sleeps, with
40 to 55% of the cores busy. The lines are in `journal/runs/racks.txt`.

## The problem

The first design let a rack's newcomers seed in turns, within one resize (added in `e401d10`, removed in
`d8a755f`). It took 144 s on a larger machine, and lost 9,209. Bytes by lane showed what filled the old racks'
uplinks:

- The job's own halos, 11 MiB a superstep. We had forgotten these. The grid is periodic, so a rack has four
  sides.
- Following, which grew to about 24 MiB. Until the commit a shadow's faces come from its old owner, even those
  that it shares with the newcomer beside it.
- Saves, 4 MiB at their slowest.

Committing early ends the following, but only turns it into halos, unless the neighbour is in the same rack.

## Choosing, with a model

The simulator was no use here. Its tiles are smaller than a chunk, so windows do nothing, and stopping used
19% of the uplink in it against 95% on the testbed. We wrote a throwaway model instead: the real planner, and
links as fluids. It gave 161 s for the design above.

| Design | In the model |
|---|---|
| Small waves, each planned as if no others were waiting, so that the job speeds up at once | Never ends. A rack's tiles are scattered, and at 2.3 s a superstep their halos fill the uplink. |
| The same, with each newcomer held to its final share | The same. |
| Planned whole, begun two newcomers of a rack at a time | 147 s. A rack ends with 22 MiB of halo. |
| The same, with faces between racks weighing twice as much in the planner | 130 s, 20 MiB. |
| Those faces weighing five times as much, and annealed five times as hot | 13 MiB. With waves chosen by uplink, and saves at half the rate, 101 s. |

A heavier face alone did next to nothing, which we had not expected: at the nodes' temperature, racks are
frozen from the start. Hotter, they take shape first and nodes later. Weights of 2, 3 and 9 gave 14 to 15 MiB.
By hand, the best is 8. The surface between nodes is no worse for it. The plan takes 170 ms instead of 25, and
above 50,000 tiles there are too few sweeps for it to be tried.

## Then the testbed

| Change, each on top of the last | In use, s | Uplink | Lost |
|---|---|---|---|
| Waves from one plan (at half size, where turns took 216 s) | about 180 | | |
| Two seeds in flight for a newcomer, not twelve | 98 | 76% | 6,233 |
| A new flow doubts the path's base delay; saves crawl at a third of the rate | 93 | 76% | 5,858 |
| One newcomer's seeds waiting for an uplink, not two | 100 | 69% | 6,060 |
| Every window grows by 512 bytes a round; the next wave begins sooner (`d8a755f`; three runs) | 85 to 98 | 73 to 79% | 5,104 to 5,637 |
| A rack that has fallen behind may have more waiting (`136065a`; two runs) | 86 | 78% | 5,243, 5,265 |
| The slowest nodes are relieved first (`98375ab`; two runs) | 93, 95 | 79% | 5,068, 5,069 |

Printing each newcomer's progress every three seconds showed most of these.

- **Seeds in flight are followed too,** on all six sides. With twelve each, following was 20 MiB in the first
  superstep.
- **Later waves starved earlier ones.** The first wave committed after 160 s. A flow that begins behind a
  queue takes it for the empty path. Across racks, a long first round trip is now taken for a queue.
- **Fat flows starved thin ones,** some for 30 s. A window's step was a sixteenth of itself, so shares never
  converged. We guess that they part in the first place because a thin flow has one noisy sample a round, where
  a fat one takes the least of several.
- **A rack that fell behind ended alone,** with 3 s supersteps whose halos left its seeds a third of the
  uplink.

The last row is a trade. The last newcomer waits 8 s longer, as shorter supersteps send more halos. But the
others are of use sooner, and the strict stall falls from 1.5 s to 1.1.

Letting a newcomer tolerate more delay as it neared its end, so that waves would finish in order, lost: 5,246
against 5,104.

How many newcomers an uplink can serve is found by doubling, until each gets less than 0.6 of the best rate.
The first version used the receiver's own rate, which leaves out its rests, and so let in too many. The second
halved only once, and in two runs of three stayed at twice what was best, losing 5,320.

## Where it stood

| At `03b7304`, but for MPI | Stall, s | In use, s | Uplink | The other job keeps | Lost |
|---|---|---|---|---|---|
| Shadows, four runs | 0.05 | 91 to 95 | 78 to 80% | 96% | 4,996 to 5,298 |
| Stopping, three runs | 37 | 40 to 43 | 106 to 113% | 43 to 47% | 5,026 to 5,246 |
| MPI, one run | 113 | 118 | 36% | 85% | 14,881 |

The stall and the uplink meet their gates. **Against stopping it is a tie, and by the worst run a miss.**
Stopping has become faster meanwhile, and beats the wire's floor by pushing the other job aside. Shadows could
do that too, with a higher target delay, but a neighbour would pay for it. With CUBIC they lost 5,064. At half
size, where halos weigh more, the last run was of an early row above: 4,509 against stopping's 2,931.

## Beating a stop

The old racks' uplinks are full: of 46 MiB a superstep, seeds had 22, following 6, saves 2, and
the job's own halos, going by the plan's surface, about 16. So only bytes that need not cross could help, or a superstep that shortens sooner.

- **Newcomers did not know that they had time to spare.** They judged by the size of their wave, which here is one node.
  So they were sent faces that they could have made themselves. The plan now tells them. Following fell by a fifth.
- **Saves** now fall to a quarter of their former trickle. None ends during the grow in any case.
- **The order of newcomers** is now chosen one by one, by how many of the slowest nodes each relieves. With 104 of 128 at
  work the superstep is over 10% shorter again, as the unit test first demanded. A rack that is behind may have one more share waiting, not twice the ration.

All three went in together: 4,786 node-seconds in 84 s, against 5,069 in 93 s just before on the same machine.

| At `329cebf`, but for skew | Stall, s | In use, s | Uplink | The other job keeps | Lost |
|---|---|---|---|---|---|
| Shadows, three runs | 0.03 | 83 to 87 | 79 to 81% | 96% | 4,626, 4,841, 4,653 |
| Stopping, one run | 37 | 41 | 110% | 40% | 5,119 |
| Shadows with skew, one run of `35f412e` | 0.03 | 73 | **69%** | 97% | 4,439 |

With skew fewer bytes move, and the aim of 70% is just missed. It is measured into the new racks, while the old racks'
uplinks are the narrow ones, and a skewed layout has an eighth more halo. Stopping was not run with skew.

We had hoped for more from the order. If every old node were relieved evenly, the loss would fall by 30%. But a newcomer takes
most of its tiles from two or three nodes, so the slowest waits long for its turn. And a shorter superstep sends its halos more often,
which takes back most of the gain. In a model of both, 32 choices of weights gave 4,830 to 4,960. On the testbed a much
greater weight on relief gave 4,760 in 88 s. Spreading each newcomer over more old nodes would cost halos for ever after, and was not built.

## Racks at 2:1, and uneven load

All at half size, but `churn`.

| | Stall, s | Time, s | |
|---|---|---|---|
| 2:1, grow | 0.02 | 15 or 19 | With turns 15. The search costs 2 s, and so three times in four a superstep. |
| 2:1, dribs | 0 | 15 | |
| 2:1, shrink | 0.24 | 17 | |
| 2:1, deep | 0.23 | 73 | **Estimated at 116 s.** The link's rate is learned from saves, which the uplinks hold back. |
| 2:1, deep with a kill | 0.15 | 101 | |
| Skewed grow, alone | 0.15 | 9.1 to **11.5** | Beside another run, one in three stalled for **1.1 s**. We did not find out why. |
| Skewed shrink | 0.3 | 17 | |
| Skewed deep, one run | 0.14 | 74 | Estimated at 98 s, **a third too much.** |

In three runs each, `skew` settled at 1.03 times an even share and `slow-nodes` at 1.02, with no late resize.
After `churn`, halo traffic was 1.09 to 1.13 times the first layout's. None of these needed a change.

## What it costs

- The grow is about 50 resizes, not one.
- The strict stall was 0.3 s and is about 1.1 s. No superstep is longer than before the grow, but one on 110
  nodes is not yet as short as 110 nodes could make it.
- No save ends while it lasts. At 8:1 one takes two minutes even at rest.

## The superstep of 10 s

One like it came again, when too many newcomers had been let in. It was not a slow superstep: a connection had
broken, and the job had rolled back. That was before `e4fa465` and `ef8b48c`, since which a full queue does
not break a connection and a broken one costs no rollback. It has not been seen since.

## The stall of 3.4 s

With the one controller this grow took 126 to 158 s at half size, where the first version took 102 to 117, and one superstep stalled for 3.4 s.
There were four causes, and none was the controller, which we had suspected. The runs below are at half size and paced by sleeps, most
of them two at a time on a virtual machine with 8 cores.

**The stall came from TCP.** Two runs in twenty had it. We logged when each message of faces was sent and received. In every run, 6 to 34
of them came over 2 s late, and the worst 7.9 s. A face has most of a superstep to arrive, so only the worst showed. The kernel's own
figures for those connections then told why. Faces come in bursts, the uplink's queue of 20 ms cuts a burst short, and BBR takes that
for a policer. It then holds the connection to the rate that got through, for 48 round trips. That was 0.1 to 0.6 Mbit/s on a link of 72,
while the same connection's packets were being delivered at 2.

| Congestion control | Runs | Faces over 2 s late, in a run | Packets dropped | Worst stall, s |
|---|---|---|---|---|
| BBR for all | 13 | 6 to 34 | 36,000 to 72,000 | 1.66, and 2.28 in one of four runs without the log |
| CUBIC for all but tiles, which keep BBR | 3 | 0 in the two that were logged | 18,000 to 36,000 | 0.29 |
| CUBIC for all of ours | 4 | 0 | 17,000 to 29,000 | 0.28 |
| Reno for all of ours | 2 | 0 | 21,000 and 35,000 | 0.33 |

So a connection for faces or orders that finds itself on BBR now asks for CUBIC, or for Reno if it may not have that. Tiles keep the site's choice: their
window keeps the queue short, and BBR is the better on a path that loses packets at random. Faces on such a path will be slower than
they were. We have not measured by how much. CUBIC is Linux's default, so most sites never had this stall.

**Saves kept a floor.** A save that gives way to a resize had a tenth of a link whatever the delay. On the old racks' uplinks that was 5 to 8 MB a
superstep, beside 45 of seeds, where the first version's saves took 0.7. It now has no floor, as an overdue save goes first in any case.
That took four runs to 106 to 124 s, from 119 to 122 in three.

**The ration overshot,** in 6 runs of 18, which then took 122 to 142 s. Its first look at the newcomers' rate often came while their windows were still
opening: one series read 1.8, 3.3, 3.3 MB/s. Against the first of those, twice as many newcomers seemed to keep up, and it doubled again. We had tried to
catch that by comparing with the links' own rate, but that is learned from saves, which cross the same uplinks. Now no look counts while the rate is still rising, and
the comparison is gone. None of six runs overshot, and they took 109 to 117 s. At 2:1 a doubling took 14 to 16 s, as before.

**Tiles now have longer rows,** which compute faster. The 64 nodes then exchange 113 to 120 MB of faces in a superstep, against 101, and seeds get that much
less of the uplinks. We left that as it is. [The benchmarks](against-the-first-version.md#many-small-nodes-this-version-against-the-first) have the last runs.
