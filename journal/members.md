# Members

A survey has hundreds of shots, and one shot needs a few nodes. Kestrel cut each shot over all the nodes, so 24 shots of 64^3 cells on eight one-core nodes took
31 to 35 s, where eight separate jobs took 12 to 13 s. A program can now have several copies of its grid. The aim was 1.1 times the separate jobs.
**That is missed:** shots of two million cells take 1.05 to 1.29 times as long on a busy machine, with a median of 1.19, and shots of 64^3 cells 1.23 to 1.30 times.

## Members are only tiles

The protocol knows tiles, sides and faces. Members add a fourth place to `Tiling`, slowest in the numbering, and no halo reaches along it. Saves, moves, audits and recovery
needed no change. The skewing schedule needed one: boxes of two members have the same coordinates, and would have shared a task and so a cache.

Stacking the copies along z with dead layers between them was the alternative that users had. It needs no runtime, but a kernel must know the layout, edges do not work, and the sum took 187 supersteps.

## The sum

| Way | Supersteps | Bytes on a link | Order of the additions |
|---|--:|---|---|
| Through `gather` and `scatter` | one for each 512 KiB | n fields to the coordinator; at most 32 MiB | fixed |
| A chain, with whole fields | 2n | one field, but only one link at a time | fixed |
| A ring, as MPI's all-reduce | 2n | 2 fields in all | begins at another member in each chunk, so it depends on the tiles |
| A tree | 2 log n | 2 fields at a time | fixed, but it needs log n more sides, and a face on each in every superstep |
| **A chain, with n chunks a round apart** | 3n | one field each way | first member to last, in every cell |

Only the last was built. It takes half as many supersteps again as the ring. In return NumPy gives the same bits with a plain loop, on any tiling, and the chain needs no link from the last member to the first.
Eight members of 128^3 cells took 22 supersteps and 74 ms, beside 14 s for the passes.

A face is cut from the field itself, so the only new state is the round's number. It lies in the list that already held things in transit, and a save or a seed in mid-sum needs nothing more.
A round does not go through `KernelRun`, which would pass over the whole field 3n times to look for NaNs.

The sum is a declared phase, and not a call of the loop. A program that sums nothing then has no links, a wrong field is refused at `create`, and C, Fortran and Python run it as any other phase.

A reduction for each member is an array with a place for all and one for each. A kernel sees only its own, so nothing changed on that side in any language.

## Kestrel

Stored jobs fix the size of the globals, which hold one shot's signature and weights. So the loop hands each member its own in a superstep, and the tiles keep it in a list: 8 supersteps of 0.3 ms for a turn of a thousand.
With one shot at a time there is no list, no member and no new phase, and the digest is as before. Every member holds the model and makes the same update, which costs memory and spares a broadcast.

## What it gains

`bench/shots.py` times 24 synthetic shots and one gradient, on eight nodes that are pinned to a core each. Both sides have the same tiles. The separate jobs have no second node to save to, and do not add their gradients.
The machine is a 32-core AMD EPYC with nothing else on it, but it is virtual, and the same run varies by a quarter. So each ratio is of runs that followed one another.

| Cells of a shot | The job | Seconds | Separate jobs | Ratio |
|---|---|---|---|---|
| 128^3 | with whole members and stretches of 48 | 24.5 (one rebalance), 21.0, 20.0 | 17.5, 16.0, 17.0 | 1.40, 1.31, 1.18 |
| 176 x 120 x 112 | with whole members and stretches of 48 | 23.4 (two rebalances), 17.3, 17.3 | 17.1, 17.5, 15.7 | 1.36, 0.98, 1.10 |
| 128^3 | before members were kept whole | 23.6, 25.3, 37.0 | 18.0, 19.5, 22.8 | 1.31, 1.30, 1.62 |
| 128^3 | the same, with `--no-balancing` | 18.9, 20.6, 26.5 | the same | 1.05, 1.06, 1.16 |
| 64^3 | before members were kept whole | 9.7, 7.9, 8.6 | 6.7, 5.6, 5.6 | 1.44, 1.42, 1.53 |
| 256 x 96, before faces had channels | | 6.0, 5.6 | 2.6, 2.2 | 2.3, 2.6 |

## What we guessed, and what it was

**The links were the first suspect.** A tile gives each neighbour a face in every superstep, even an empty one, so members go in step. We designed a way round, in which a tile addresses an empty face to itself.
Before building it we took the sum out of Kestrel, and with it the links, which gives a wrong gradient at the same cost:

| Seconds | With links | Without |
|---|---|---|
| 128^3, no balancing | 18.9, 20.6, 26.5 | 19.9, 22.7, 36.8 |
| 64^3 | 7.9, 8.6, 9.7 | 6.9, 9.2, 13.3 |
| 256 x 96, before faces had channels | 5.6, 6.0 | 4.0 |

So they cost nothing that shows until supersteps are a tenth of a millisecond, and it was not built.

**Much of it was the balancer.** A virtual core's speed wanders, and for some seconds one node is a third slower than the mean. The planner then cut that node's member, and gave a tile to another. It has no cost for halos,
which is harmless where every node has them anyway. Here a move ends skewing while it lasts, and leaves nodes with seams, and with too much work once the noise has passed. Runs with one such move took 23 to 40% longer than the next with `--no-balancing`.
The planner now also plans with whole members as its tiles, and takes that plan unless the other is a fifth faster. Members that a resize has cut become whole again in the next one that allows it.
All six runs of a million cells or more had rebalanced before, and two of six do now. Those two are the worst, but a machine that is noisy enough to cause a rebalance is also slow at barriers, and we have not told the two apart.

A member of one tile has no faces, and the planner's annealing drew one from an empty list. That crashed the coordinator of any such job with 30 tiles, and no test of a job had one.

## Longer stretches

Every stretch ends in a barrier, where the job takes the slowest node's time. Separate jobs take only the slowest in all. So we cut the histories of eight separate jobs into pieces, and added up the slowest of each:

| Supersteps between barriers | 48 | 96 | 192 | 384 | 1,000 | None |
|---|--:|--:|--:|--:|--:|--:|
| Seconds | 35.3 | 33.5 | 32.3 | 31.7 | 31.0 | 30.6 |

A longer stretch wins most of what no barrier would, and needs no new message. With members it is now 128 supersteps or 1.8 s, and small members get it too, though skewing does not pay for them.
It was 384 in 5134d664, and most figures below are of that. But a quick member runs to the stretch's end, so the others must too. When one member's supersteps grew to 0.5 s, a release took 109 s. A deadline comes before speed, so we went back to 128, which also restores the limit on output.
One message has a stretch's output, which allowed 128 at most (5595873e). So a phase with `any_box()` may emit a quarter as much if there are members.
The other price is that a resumed job goes step by step for 768 supersteps on either side of where it stopped, in place of 96. Small members that reduce often keep their open orders.

These figures are from eight cores of a virtual Xeon, whose other 24 had a load of 60 to 150. The same run varies by a fifth there. Shots of 128^3 cells have `--duration 0.45`.

| Cells of a shot | Stretch | Seconds | Separate jobs | Ratio |
|---|---|---|---|---|
| 128^3, no balancing | 48, 96, 384 | 32.2, 30.3, 28.8 | 25.7 | 1.25, 1.18, 1.12 |
| 128^3 | 384 | 29.2, 28.4, 31.1 (one rebalance), 25.2 | 27.8, 23.4, 24.0, 21.5 | 1.05, 1.21, 1.29, 1.17 |
| 128^3, no balancing and no saves | 384 | 23.6 | 21.5 | 1.10 |
| 64^3 | 4 | 7.6, 8.2, 8.2 | 6.8, 5.6, 6.1 | 1.13, 1.46, 1.36 |
| 64^3 | 384 | 7.4, 7.5, 7.5 | 5.7, 6.1, 5.8 | 1.30, 1.23, 1.29 |
| 64^3, at a load of 120 | 4 | 10.6, 11.9, 9.5 | 7.0, 7.1, 6.2 | 1.52, 1.66, 1.53 |
| 64^3, likewise | 384 | 12.8, 11.1, 10.6 | 8.4, 7.0, 9.7 | 1.53, 1.59, 1.09 |

The first two gradients of `./run invert` took 6.0 and 6.3 s on six nodes, from 7.5 and 10.5 s. On two nodes they took 10 to 13 s, as before. Only the first row compares stretches alone: in the others, the older build also lacks other work on the runtime and on Kestrel.

**With default tiles the ratio is about 1, and that is no credit to members.** A job of one shot gets 64 tiles, and a member 16, which are quicker. `bench/shots.py` needs `--create '--tile ...'` to be fair.

The balancer moves tiles once the time that it would have saved has paid for the move. It counted that time without the halos of a cut. It now adds a quarter to the superstep after a cut, as the planner does, so a node must be slower for longer.
Rebalances are too rare for us to have timed that by itself, and one of four runs still had one.

## An export in mid-sum

`export --anywhere` could write a field between two rounds of its sum, and we had only documented that. So it could a field that `accumulates`, before its ghost cells were added.
The export could have finished the sum itself, but the file would then be of no step at all. It reads the list of things in transit, and passes over such a checkpoint, unless that field is left out. A running job is asked again.

## In the simulator

With `--members`, the simulated program has 2 to 12, and now and then sums a field over them. About 5,000 seeds gave no wrong answer that a sound machine computed, and lost no save: plain, and with skewing, open orders, frames, snapshots, long iterations and streams.
At first 14 were said to have exposed the job needlessly. The check learns how long a superstep is from the loop's decisions, and a sum makes none between its rounds, so it is now told of those.
Three others wait too long after several faults at once, as [programs without members do](bugs/stalls-and-waits-in-fresh-seeds.md). In seed 230 a wave stayed ready and uncommitted for five supersteps of a sum, which no check forbids, and which we did not trace.

## What stands in the way

- **Saves took 7% in one pair of runs,** and separate jobs make none. That leaves 3% for all else.
- **Nodes still wait for a tenth of the time,** where separate jobs differ by 2 to 5%. Part is the barrier, and part may be the links.
- **The links cost small members a fifth, it seems.** With barriers so rare, the kernels of 64^3 cells take 5.2 s for the separate jobs' 4.1. Each superstep has an empty face for every tile, on the same core. We have not told that apart from trials of skewing.
- **A node that is slow for some seconds can still have its member cut.**
- In the last turn of an uneven division, idle members leave their nodes idle. 25 shots on 8 members take four turns.
- The model and L-BFGS's frames are held n times. A field that all members share would save that.

## Labels and series

Axes are written as HDF5's dimension scales, by hand. The library's own routine is in a second shared library that every program would then need, and a snapshot must have the same bytes every time, padding included.
NetCDF cannot open a dataset that has scales on only some dimensions, so every dimension gets one. Kestrel now takes its place from an export's coordinates, so the export's checksums cover them too.

A value travels as the record of a file does, so it is logged exactly once by the same code, and no emitted text can pass for one. `status` must not read a long history, and a new coordinator does not know what was recorded before it.
So the latest 16 are in the summary that closes each batch of the history, and the coordinator has no part in it.

## What a second reader found

Another model wrote programs against it for half an hour. Its sums and gradients were right under faults. It found a sum of `bool`s that left the byte 3, a phase's first run being checked in every member
(25 s for 4,096 members), a SEG-Y copy that lost the export's origin, and a Fortran spacing of one value that silently gave y a spacing of 1. All are mended.
