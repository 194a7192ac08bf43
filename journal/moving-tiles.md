# Four ways to move tiles

A stencil rewrites all its data in every superstep, so a copy made ahead of time is stale at once. We built four ways to move
tiles all the same, and chose *shadows*: the new owner computes along with the old until the two agree. In a doubling,
stopping to copy stalled the job for 2.65 s and shadows for 0.07 s. Handing over a few tiles at a time was as fast, but
cannot be undone if a new node fails. This still stands. The other three are no longer in the product, and the benchmarks
build them from `9af6f78`.

A stencil rewrites all its state in every superstep, so a copy made ahead of time is stale at once.
Shadow replay is one answer. To know that it is worth its complexity, three others were built on the
same planner, bulk lane, saves and recovery. `--move-by` picks one. All four give the same digest.

## The designs

**Shadows** (shipped). The future owner pulls each tile while the old layout runs, and computes along.
One swap commits, and the switch moves nothing.

**Stopping.** The job stands at a boundary, the tiles cross, and it goes on as soon as they are in.
Nothing is replayed. The copy is not paced, as there are no halos to protect. The second copies are
made afterwards, in the background.

**Storm.** Shadows, with every tile of the resize pulled at once and no window. Saves at rest are paced
as usual.

**Handover**, the main rival. The plan is the same, but it is committed in slices, one for each
superstep. The new owner fetches a tile after the switch, ahead of all other traffic, and computes it
on arrival. A slice is the largest whose transfer, at the measured link rate, hides behind the compute
of the superstep in which it crosses. It is the coordinator’s slices and the nodes’ arrivals (both last in `9af6f78`): about 230
lines, against about 780 for shadows, their readiness and laggards.

## What each costs

| | Shadows | Stopping | Storm | Handover |
|---|---|---|---|---|
| Layouts committed for a resize | 1 | 1 | 1 | 1 a superstep; 3 in the runs below |
| Abort leaves | the old layout | the old layout | the old layout | whatever the last slice left |
| A newcomer that dies in mid-move | costs nothing | lengthens the stop | costs nothing | rolls the job back |
| A newcomer that crawls | is set aside | holds the job | is set aside | holds up every superstep |
| A wrong guess of the link rate | does not matter | does not matter | does not matter | is a stall, or a slow resize |
| An impure kernel or a bad node | is caught by the hash | goes unseen | is caught by the hash | goes unseen |
| Compute done twice | from seed to switch | none | from seed to switch | none |
| Tiles that are live twice | all that move, until the switch | the same | the same | one slice, for one superstep |
| Other memory | faces logged for shadows | a few packed tiles | faces, and every moving tile packed, at both ends | a few packed tiles |

Handover saves less memory than that suggests. A shadow takes the room that its tile will need anyway,
so no node's peak falls; only the old owners are relieved sooner. In the deep shrink below, a survivor's
peak was 1,170 MiB with shadows or stopping, 1,163 with handover, and 1,220 with the storm, which is all
that `--memory` allowed.

Each slice is a whole layout, so observers see no mixed one. But the promise is that a *resize* commits
completely or aborts to the old layout, and handover cannot keep it. Nor can it keep a bad newcomer from
costing a rollback, because the first test of a newcomer is to depend on it.

## At a quarter of the size

The testbed, 64 MiB a node at 72 Mbit/s, BBR, one run each, on a machine that was busy with other work.

| | Shadows | Stopping | Storm | Handover |
|---|---|---|---|---|
| 16 to 32: stall, s | 0.07 | 2.65 | 0.24 | 0.06 |
| strict stall, s | 0.07 | 2.65 | 0.24 | 0.26 |
| all in full use after, s | 7.4 | 7.3 | 7.6 | 9.1 |
| node-seconds lost | 122 | 187 | 129 | **94** |
| 16 to 4: stall, s | 0.47 | 24.3 | 3.3 | 0.0 |
| strict stall, s | 12.2 | 24.3 | 15.6 | 6.4 |
| released after, s | 68 | 62 | 85 | 68 |
| node-seconds lost | 714 | 755 | 1,050 | 726 |
| packets dropped | 1,072 | 7,691 | 34,097 | 308 |

Handover's strict stall is judged by the count of nodes, as if its uneven layouts were even ones.

So on a calm day handover is as good, and in a grow it loses less: newcomers do useful work one
superstep sooner. Shadows are shipped for the first table, not the second. In the simulator
(`bellows-story`), with 53 nodes arriving at 64 over 90 s, the stall was 0.17 s with shadows, 1.8 s with
handover, and 8.9 s with stopping.

## Where the storm blows

The fear is that an unpaced transfer stretches a 4 s superstep to 40. At half size, on a quiet VM with 8 cores, and
one run for each figure:

| Resize | Network | Longest superstep with BBR, s | With CUBIC, s |
|---|---|---|---|
| 32 to 64 | flat | 5.0 | not run |
| 32 to 64 | 2:1 uplinks | 4.4 | 4.4 |
| 32 to 64 | 4:1 uplinks | 11.7 | 4.8 |
| 32 to 64 | 8:1 uplinks, beside another job | **38.7, 14.4, 42.2**; on earlier code 18.8 and 149 | 5.4 |
| 32 to 7, where 18.4 s is the new normal | flat | 22.7 | 31.3 |

So it blows behind thin uplinks, with BBR. In a doubling on a flat network each newcomer pulls from about one node,
and no queue is shared. Behind 8:1 uplinks hundreds of flows share one, and the switches drop 200,000 packets. We
think that CUBIC spares the halos because it slows down at each loss, and BBR does not. Its seeds starve instead:
107 s after the grant, when the job ended, the shadows were still not ready. Two of the BBR runs, which we had cut
to 16 and 36 supersteps, also ended before the commit. The 149 s is unexplained: the seeds had crossed after 50.
With pacing, the run at 4:1 stalled 0.07 s.

## At full size

At `eb60d3c`, before the second and fourth changes of the next section, on a machine that ran only two or
three of these at a time. The worst of three runs for shadows and two for the others in the grow, of two
for shadows in the deep shrink, and otherwise one run. The lines are in `bench/results/`.

| | Shadows | Stopping | Handover | MPI |
|---|---|---|---|---|
| 64 to 128: stall, s | 0.33 | 3.2 | 4.4 | 15.2 |
| all in use after, s | 9.1 | 8.2 | 15.5 | 20 |
| node-seconds lost | 622 | 852 | 1,179 | 2,379 |
| 128 to 78: stall, s | 0.70 | 4.9 | 1.5 | 13.3 |
| strict stall, s | 1.7 | 4.9 | 2.4 | 13.3 |
| released after, s | 16.9 | 16.9 | 15.4 | 4.8 |
| node-seconds lost | 693 | 1,065 | 860 | 1,267 |
| 64 to 14: stall, s | 0.28 | 29.9 | 2.1 | 44.9 |
| strict stall, s | 14.6 | 29.9 | 8.3 | 44.9 |
| released after, s | 76 | 74 | 79 | 11 |
| node-seconds lost | 3,170 | 3,918 | 3,573 | **1,039** |

- Handover's other grow stalled 0.20 s and lost 517. It can be as good as shadows, but not reliably.
- MPI loses least in the deep shrink. Its leavers go after one write to storage of unlimited speed. Ours
  wait until 14 links have taken in two copies, which needs 56 s.
- Behind 8:1 uplinks stopping stalls 46 s, but loses 6,354 node-seconds. Shadows, at `9f96e3d`, stall 0.32 s
  and lose 9,209, because the newcomers wait 144 s.
- The storm's two runs, and stopping in dribs, were given up after 150, 330 and 220 s, and their logs were not kept.
  None hangs at half size, or in the simulator at full size; nor does the storm's grow on 128 nodes of 16 MiB. Stopping
  in dribs took over 200 s even at half size. The storm's deep shrink starved a connection for the failure timeout,
  and the job went back to a save and began again. Why the storm's grow was slow is not known.
- Between `eb60d3c` and `9f96e3d`, a newcomer in dribs went from 16.7 s to 24 s before it is in use. The
  change that did it was not found, but [two older causes](catching-up.md) were.

## What was unfair at first

- Stopping used the paced lane, and stalled a grow for 7.0 s on an overloaded machine. It is now unpaced.
- Stopping let each new arrival join the stop under way, so a trickle kept the job standing for 90 s.
  Those who come after the first 1.5 s now wait for the next stop.
- The storm also unpaced the saves at rest, which disturbed the baseline that its stall is measured from.
- Handover let a save begin between two slices. Its traffic delayed tiles that the superstep was waiting
  for: a stall of 3.3 s in the simulator, and 219 node-seconds lost on the testbed. A save now waits, for
  up to 8 supersteps. One that is already under way still competes.
- An unpaced transfer could starve a connection for 10 s, which counts as a failure. The benchmark now gives the storm
  and stopping a timeout of 120 s. The storm's release of 25 from 32 went from 119 s to 98 s.
- Stopping still stopped eight times for a grant in dribs, where MPI is relaunched once. The benchmark now holds its
  newcomers until the last has come. From 32 to 58 it lost 3,042 node-seconds before, and 1,305 after.

## The rivals in the simulator

`bellows-sim --move-by WAY` holds them to every check but the 2 s. None has given a wrong answer. Handover
failed 14 seeds in 10,000. In 11, a new coordinator said again that the job was exposed, which any design could
do, and which is mended. In the other three a faulty newcomer cost a rollback, which is handover's nature.

Later it hung once. An owner took the target of an aborted plan for a committed layout, and kept a tile for the
wrong node. A move now remembers the layout that committed it. Our first mend kept such a move for ever, and hung
five seeds of shadows, because a layout can be replaced before it is ever in force.

Another hang and three crashes in 15,000 seeds had one cause. A node that heard late of a recovery restored the tiles
of the newest layout, which under handover can name a node that has not yet heard of anything.
After that, 25,000 seeds of handover had eight rollbacks for a newcomer and two unwarranted `exposed` events, which were not
traced. Stopping and the storm passed 15,000 each.
