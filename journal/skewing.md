# Several supersteps while the cells are in cache

A stencil that takes one step at a time is bound by memory, under MPI as under Bellows. For phases with [`any_box()`](any-box.md), a node now takes small boxes
through several supersteps at once, on the same tiles, with the same faces and the same bits. With 32 threads of Zen 3, a synthetic shot of Kestrel went from 60 ms a superstep to 31. This stands. A real survey, with its saves, has 1.4 to 1.8 times the plain loop's speed on one node.

Kestrel has since halved its own traffic, and skewing now adds little to that. Its tiles have changed too: see [its speed](kestrel-speed.md).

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
It gives up only after four stretches of the usual length. The coordinator gives long stretches only where memory could be the limit, so jobs that are small, or that sleep, run as before.

A stretch was first allowed 4 s. But no event may be dated before an earlier one, so a resize that began in a stretch gave all its earlier supersteps one time, and that looked like a stall. It now has 1.8 s.
A node of 23 GB then gets about ten supersteps in a stretch, which had a fifth less gain in the spike than 48. Reporting each band as it ends would lift that.

## Measurements

A virtual machine with 32 threads of Zen 3. Kestrel's synthetic shot on 464 x 458 x 459 cells, with default saves. Times are ms a superstep, and ranges are over the stretches of **one run** each. The spike's plain loop took 60.6, and the spike itself 30.5 to 33.

| Tiles, one node | Whole tiles | Bands of 2 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| 464 x 46 x 38 | 54 at best | 37-44 | 49-50 | 53-54 | |
| 116 x 46 x 38 | 58 | 35-41 | 31 | 39 | 58 |
| the same in two lanes, and in one | | | 46, 62 | | |
| 58 x 92 x 92 | 60 | | 35 | 31-43 | 32-36 |
| 116 x 92 x 92 | 67 | | 27-28 | 27-29 | 42-45 |
| **116 x 58 x 58, the default** | 56 | 33 | 27-30 | 29-37 | |

One plane or four in a front, wider tips, and longer or shorter tasks changed nothing beyond the noise.

| Whole runs, with the trials | Skewed | Not |
|---|---|---|
| One node of 32 | 31.2 | |
| Four of 8, of which seams are 3 and shells 2.5 | 36.2; 37.8 if a crew leaves its wavefront for a seam | 56-76 |
| Two nodes of 32 that share all the cores, half the grid | 22.9 | 35.7 |
| Smaller grids: 1 x 1, 1 x 7, and 3 x 5 with ragged regions | 25.1, 12.8, 15.4 | 28.3, 14.6, 18.6 |
| The plate with two fields, 4 GiB, in C++ and in C | 12.0, 12.7 | MPI: 59.1 |
| Elastic, 4 GiB | **80.4** | MPI: 71.5 |
| Kestrel on a real survey, before the tuner waited for four stretches: forward, and a whole iteration | **70.9, 65.5** | Plain loop: 57.2, 51.4 |

The watch on files took the dynamic linker's lock after every call. It now looks once for each job. That was seen in a profile, and was not timed by itself.

## What the tests found

`Sweeps` runs dataflows on random regions, with their threads' turns in random order, and cuts them short. It found two bugs in 600 seeds, both in the cut: a brake that came after a sweep had ended,
and border tiles that were counted as arrived. 200 random programs at rest had shown neither.

## Why a real survey did not gain

At 1eca374b, `bench/run_skewing.py kestrel --shapes 1x32` gave speeds of 1.12 and 0.98. We believed that the tuner was giving up, and then doubted that the job skewed at all. **Both guesses were wrong.**
A log of each stretch showed that nearly all were skewed, and that threads were inside their jobs for 99% of the time. But the job used only 10 of its 32 cores. A profile of processor time cannot show a sleep; one of context switches did.

A survey's model is too large for the job to keep a copy, and Kestrel leaves it open. So after every job the watch on files asked whether it had changed, under a lock. On a compute thread that `stat()` is held by the
seccomp filter until another thread has looked at it. A crew that waits for one member gives up its job, which calls for another look. Low bands have the most jobs, and were the worst.

Zen 3, 4 GiB, passes of 144 supersteps, ms a superstep in the second iteration, one run each. The plain loop took 57.5 forward and 49.7 back.

| | 1 x 32: forward, iteration | 4 x 8 |
|---|---|---|
| As it was | 79, 133 | 99, 96 |
| With no look at the file (for timing only) | 44, 37 | 49, 52 |

The rest was saves. The budget holds a stretch with a save against one without. But a stretch is longer than a save, so each had a save in it, and was held against those of the tuner's first, slow trials. Saves seemed free,
and came every 3 s, at a cost of about a tenth.

### What bounds a stretch

Each variant took its turn within one job, with no saves. Ranges are over three or four stretches. Those marked * give wrong answers, and show only the most that could be gained.

| Bands of 3 | 1 x 32 | 4 x 8, on a busier host |
|---|---|---|
| As built | 30-34 | 42-47 |
| * No ghost copies across x; none across y and z | 29-31; 28-33 | |
| * Lanes do not wait for each other | 29-32 | 38-40 |
| * All three; and that with bands of 4 | 28-29; 28-31 | 35-42 |
| Ghost cells across x pulled by the reader | 29-34 | |
| Prefetching the ghost cells to be written; the ends of rows | 29-33; 28-36 | |
| A waiting thread leaves after a seventh of the time; after many times as long | | 46-60; 41-46 |
| Two lanes; one lane and bands of 2 | | 51-56; 57-63 |

So on one node all copying and waiting come to about 7%, though a profile gives them 20%: the other threads use the memory meanwhile. None of these was kept.

On another host bands of 3 took 32-37. Wider tips took 32-37, fronts of four planes 35-41, and tasks four times as long 32-35. Prefetching the next row of every field, within Kestrel's kernel, took 31-33.
But built properly (69b21a53) it gained only 2 to 3%, and cost the plain loop 8%, as it would presumably cost whole tiles. It was taken out.

What remains is the kernel's own time, about 28 ms, where by arithmetic it would need 9 from the cache, and 14 for its traffic to memory. We read no counters. So twice the plain loop is about the ceiling of this schedule on these machines, before any save.

### The two fixes

- **The watch** (b0c196b0) still looks after every job, but holds no lock meanwhile, and marks its call so that the filter lets it pass. To look less often would have let a result out that came from a changed file.
- **The budget** (f5245da6) takes every long stretch as a bound on what is usual, with a save in it or not.

| 1 x 32, one run each | Forward | Iteration |
|---|---|---|
| Neither, from the table above | 79 | 133 |
| The watch alone, passes of 192 | 40.3 | 39.0 |
| Both, next on the same host, which had grown quieter | 37.3 | 35.2 |

With both, saves came about every 10 s instead of every 3. Then `bench/run_skewing.py kestrel`, with every gradient equal to the plain loop's:

| Forward / iteration | Plain loop | 1 x 32 | 4 x 8 |
|---|---|---|---|
| Passes of 192, just before a rebase | 60.0 / 54.4 | 38.0 / 39.0 | 54.6 / 47.8 |
| The same at e0b66d39, on a busier host; MPI took 77.3 / 71.9 | 65.4 / 58.3 | 38.3 / 39.5 | **65.5 / 66.2** |
| Passes of 480 | 68.0 / 61.2 | 37.4 / 34.1 | 42.8 / 45.0 |

With no saves, a node of 4 GiB had a peak of 5,149 MiB resident when it skewed, and 5,240 when it did not.

## What is left

1. **Several nodes, and busy hosts.** On 4 x 8 a stretch with no save takes 39 to 47 ms. Seams and shells are 14% of that, and lanes' waiting for each other a tenth. A thread that loses its core, to the network's thread or to the host, stops its whole crew.
   On a host that withheld a third of the processor time, the plate of 4 GiB took 20 to 25 ms, against 12 above.
2. **Elastic** still gains nothing. On that host it took 170 to 277 ms skewed and about 100 whole, and the tuner gave up after seven stretches. Every phase pays the whole reach, so a band of 2 is a single time step. We meant to give each phase its own. But both read two cells in every direction, so by their declarations that would gain nothing.
3. **Zen 5** was not measured quietly. By arithmetic, bands of 3 still move 19 bytes a cell, against 64. That is 7 of the spike's 15 ms there, and a thread does not compute while it waits for them. Taller diamonds, or fetching the next front ahead, would show whether that is the cause.
4. **Resizes** suspend skewing, so supersteps then take about twice as long, and shadows are no quicker than before. A save costs one superstep on whole tiles for its fingerprint.
5. **Other phases keep their barrier** beyond four supersteps or 60 ms. Now that a stretch can be cut short, that limit can rise, once each superstep's tally is sent as it ends.
6. **Sockets.** A crew takes any task, wherever its memory is.
7. **Small messages** still cross three threads.
8. **A node of 23 GB** took 350 to 470 ms on whole tiles. Five of those seldom fit in a stretch of 1.8 s, so it began to skew only after 44 supersteps, and then took 255 to 334 in stretches of five or six. It needs the tallies of item 5.
