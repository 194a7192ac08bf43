# What tiles cost, and their shape

Every tile has its own halo, so small tiles compute more slowly than the one large block of an MPI rank. Tiles of 34 cells a
side ran at 65-69% of the speed of one block, and tiles of 60 at 92-97%. We made automatic tiles twice as long as they are
wide, but kept them small for the sake of smooth resizes. That choice no longer stands: it cost far more at rest than it
saved in resizes, and default tiles are now larger.

**The problem.** Every tile has its own halo, also where its neighbour is on the same node. An MPI code
has one block for each core. The target is 95% of its speed.

**Measured** on one core of a shared, busy AMD EPYC. Absolute speeds swung by a factor of two with the
other load, so the shapes took turns in one process, and only the ratios mean much. The kernel is
`bench/wave`: 8th order, five float fields, one with a halo of 4, on 238^3 cells. Each figure is the median
of 21 supersteps, over that of one tile for the whole grid, in three runs.

| Tile | Speed | Share of the time outside the kernel |
|---|---|---|
| 238^3, the whole grid | 1 | 7-9% |
| 34^3 | 0.65-0.69 | 22-23% |
| 40^3 | 0.85-0.91 | 23-24% |
| 60 x 30 x 30 | 0.86-0.90 | 21% |
| 60^3 | 0.92-0.97 | 15-16% |
| 119 x 40 x 40 (one run) | 0.99 | 14% |

The gap between 34 and 40 is in the kernel, not the halo. We take it to be the end of each row, which does not
fill a vector. Tiles split the grid evenly, so a row can have any length; in a longer one the end counts less.

**Chosen.** Automatic tiles are twice as long in x as across. That adds 5% to their surface. Longer still
was no clear gain (80 x 27 x 27: 0.93; 119 x 22 x 22: 0.88; one run each), and adds to the halo traffic.

**Still missed.** The number of tiles is set by what resizing needs: 4 GiB gives tiles of 1 MiB, and they
run this kernel at under 90%. A 7-point stencil (`grid-bench`) is worse: 60-65% of two plain arrays with
32^3 tiles, and about 80% with 64^3. At 6 TB the tiles are 37 MiB, far beyond the largest above. For a small
job with a light kernel, `--tile` trades smooth resizes for speed.

**What did not help.**
- We guessed that filling the halo of a cold tile was the cost, and moved it to just before the kernel.
  No change: 430 Mcell/s before and 387 after, while the plain arrays went from 692 to 639. It stays,
  because a node does the same.
- Prefetching the halo's rows before the copy. The share outside the kernel was 22%, against 23-24%.
- Huge pages (`glibc.malloc.hugetlb=1`). A first pair of runs showed 50% more speed. Repeats showed that
  most of that was the other load, and that the tiles gained no more than the single block.

## Larger tiles

Kestrel on 4 GiB showed what the small tiles cost. With nothing else changed, a superstep on 8 threads took 368 ms with the 4,400
automatic tiles, 132 ms with tiles of 152 x 31 x 31, and 141 ms with 228 x 25 x 25. That was one run each, on a busy machine.

A job now gets 128 to 512 tiles up to 3 GiB, and tiles of about 6 MiB from there. Rows are five times as long as the other edges, or
sixteen times in two dimensions. The order of a floating-point sum depends on the cut, so the cut must not depend on `--nodes`.
Only `--max-nodes` refines it. At first that gave 16 tiles to a node, and only to one that would have had fewer than 8. But where some cells cost
40 times the rest, one such tile took 1.57 times an even share of the superstep, and no layout could help. A node now gets 64, while they stay at 1 MiB or more.

That has a price for a job whose load is even. Kestrel on 4 GiB and 8 threads took 66 to 68 ms a superstep with `--max-nodes 8`, and 67 to 73 with 16 (tiles of 4 MiB).
With 32 (2 MiB) it took 72 to 78 ms, and with 64 (1 MiB) 74 to 92. Only a job with under 256 MiB for each of its most nodes pays it, so we kept the rule.

**Counts that divide.** With 7 by 7 tiles, one node of eight has a seventh more than the mean. Counts along each dimension are now 1, 2, 3, 4, 6, 8, 12, 16 or a multiple of 8.

**Short rows.** As four nodes, Kestrel took 99 ms with tiles of 155 x 29 x 29, and 87 ms with as many of 232 x 29 x 19, as means of eight runs. Part of that is a better cut between the
nodes. As one node, 232 x 29 x 29 gained 3 to 12%. On 8 GiB, rows of 292 were no better than rows of 146. So tiles now have 8 MiB, and rows of under 256 cells are left seven times as long as the
other edges. To do that for long rows too would have given the tiles of 6 TB a sixth more faces, which every move has to forward.

Halos are now also [copied straight from tile to tile](threads-take-tiles.md).

## Fewer tiles for small jobs

A job of 64 MiB to 4 GiB had up to 512 tiles, and a smaller one 128, whatever that did to its rows. Four busy cores of Zen 5, ms a superstep once memory had been touched, one or two runs each:

| | As it was | Larger tiles | The twin |
|---|---|---|---|
| `multigrid --class B` | 4.1, with 512 tiles | 3.0, with 16 | 2.8 |
| `rtm 128` | 2.0, with 128 of 64 x 16 x 16 | 1.5, with 64 of 128 x 16 x 16, and no less with 16 | 1.3 |
| `kestrel --grid 64,64,64`, three cores | 0.5-0.6, with 64 | 0.36-0.41, with 16 | |

Now a job has 128 tiles up to 1 GiB, or half as many if that keeps its rows whole. With `--max-nodes 1` it has 16 to 64.

**Tried, and taken back.** A floor of 32 tiles for every job, with rows never under 64 cells. But a job that has not said how far it may grow must be able to: one of our own tests takes such a job to 56 nodes.
The count cannot follow `--nodes` either, since the digest would then depend on it. So the smallest jobs keep their tiles unless they are told that they stay on one node.
