# Several supersteps while the cells are in cache

A stencil that takes one step at a time is bound by memory, under MPI as under Bellows. For phases with [`any_box()`](any-box.md), a node now takes small boxes
through several supersteps at once, on the same tiles, with the same faces and the same bits. This stands.

## The schedule

Diamonds along y, a wavefront along z, and along x a *lane* for each column of tiles: see `src/grid/skew/schedule.hpp`. A spike had chosen that shape. On Zen 3 it had twice the
plain loop's speed, against 1.4 with whole rows, 1.6 to 1.7 with skewing along x too, and 1.05 to 1.3 on the old tiles of 464 x 20 x 20.

- **One reach for the whole program.** Each box follows all that lie within the deepest halo, at the superstep before. So chains, swaps and corners need no cases of their own. A chain with halos 2, 2 and 0 pays as for 2, 2 and 2.
- **Dependencies come from geometry,** not from the shape of the diamonds. That is what lets ragged regions and periodic edges work.
- **No cut lies within reach of a fixed edge.** An edge function may read a field that the kernel updates. If the cells at the edge had been computed by an earlier box, it would see their new values.
- **Ghost cells are pushed** by the box that computes them. Each is then written once, and the rule that protects a cell protects its copy.
- **The check of staggered seams** was a hash of a whole layer. It is now a sum over points, since one node may skew a superstep that its neighbour does not.
- **Phases with `writes()` are not skewed.** They would need a second copy of every tile in flight. Even with tasks ordered by place first, that is over a third of them, and memory may grow by only 5%.

## Neighbours on other nodes

| Option | |
|---|---|
| Deep halos, and redundant work | No gain in the spike |
| Faces in pieces, one for each diamond | The spike's. Both nodes must have the same diamonds, so neither could choose by its own times. Shadows and audits would need another kind of face |
| A flat time after every band | Twice the cache for the same traffic |
| **Whole faces, a superstep at a time** | The border of a tile is a *seam* that goes in step. Diamonds shrink away from it, and *shells* make up for that |

With a reach of 4 and bands of 3, a mean of 14 layers at each border is outside the diamonds, where the spike has 10. In return nothing changes on the wire.

## Threads

The spike's teams spin, and need a core each. Here a front of a lane is claimed, by whichever thread can. One that is held up works in lanes that have no thread, and leaves after
0.3 ms with nothing to do. So any number of threads can run any task, one included, and a thread that loses its core holds up only its own task.

## Choosing

Each node times whole tiles, and each height of diamond, for each set of phases. It starts from the height that fits 2 MiB, climbs while that gains, and tries the losers again at gaps that triple, up to 64 stretches.
The coordinator gives long stretches only where memory could be the limit, so jobs that are small, or that sleep, run as before.

## What the tests found

`Sweeps` runs dataflows on random regions, with their threads' turns in random order, and cuts them short. It found two bugs in 600 seeds, both in the cut: a brake that came after a sweep had ended,
and border tiles that were counted as arrived. 200 random programs at rest had shown neither.
