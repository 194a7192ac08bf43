# A kernel that may be called on any box

To take cells through several supersteps while they are in the cache, the runtime must call a kernel on boxes of its own choosing. That is
wrong for many a correct kernel, so a phase opts in with `any_box()`. This entry is about the program's side: what the promise covers, how
sources and receivers fit in, and how a false promise is found. Kestrel and the examples kept the digests of `7a1920bd`. This still stands.

## What a box shows

Views are narrowed, so `view.box()` and `view.data()` are the box's. The other way was to leave them as the tile's and narrow only `tile.box()`.
That breaks every ported routine that is handed `data()` and the box's sizes. With narrowed views `flow` and `ported` needed one line each.

A Fortran routine that declares its arrays from its loop bounds cannot work either way. It needs the tile's bounds for its arrays and the box's for
its loops, which cost `elastic` three more arguments.

Two tiles both compute the staggered point between them. Two boxes must not, as they would update it twice, so the upper box has it. The lower one
may still read it. We first filled ghost cells only beside the points that a box computes, and so missed that line.

## Receivers

| Option | |
|---|---|
| A slot for each sample, made beforehand and written in place | Needs no new call. But the list must be sized in another phase, and Kestrel's `samples` would have changed |
| Appends in the order of the calls | Depends on the boxes |
| Appends sorted by cell | The runtime does not know an item's cell, and Kestrel's order is that of the survey |
| **Appends sorted by a number that the kernel gives, and then by their bytes** | Whatever the kernel gives, the order is fixed. Kestrel gives the trace's place, and its list is as it was |

Lines of output are sorted by their text in the same way. No phase with `any_box()` may read a list that one appends to, since a box would then
wait for its whole tile.

## Reductions

A sum of reals over a tile has the rounding of the kernel's order. Exact sums of each call's partial do not help, since the kernel has already
rounded that. So such a phase is refused. Minima and maxima are allowed, but which of -0 and +0 wins depends on the order, so zeros lose their sign.

## Finding a false promise

Comparing one call with calls on random parts is not enough. A kernel that ignores its box and overwrites the whole tile gives the same cells, and would
race in a real run. So does one that reads far within the tile. Each check therefore also rehearses a box as if it were a tile, with poison around it.
Writes beyond the box are looked for among poison too, since among zeros a wave that has not begun writes zeros.

The likeliest slip was in Kestrel itself: a kernel that serves the tile's whole list in every call. It shows only on tiles that have items, and only once
a source is no longer zero. Samples, at a thousandth of a thread, would need hours to visit 512 tiles. So a call with items is checked in the phase's
supersteps 1, 4, 16 and so on.

A slip that no sample meets makes two nodes differ when a tile moves, since each chooses its own boxes. That would be laid at a node's door. So whoever
judges a specimen also compares one call with calls on parts, which adds three rehearsals to the cost of that one tile.

Check mode first gave each sampled box every poison in each field, as it does a tile. For Kestrel, with eleven fields, that was four times the rehearsals.
Now all fields get it at once, and one by one only to name the culprit.

`tests/programs/lottery` draws programs with edge rules, periodic edges, corners, staggering, widths, swaps, chains, sources and receivers. Its oracle is
the same program with no declaration, which sorts its own samples.

## What a call costs

A call on 116 x 12 x 2 cells computes for 2 to 3 µs. One core of a busy Zen 5 ran Kestrel on a tile in the cache, cut into single rows and not cut, and the
difference for each call was 1.07 to 1.4 µs. By the profile:

| | Share | Change |
|---|---|---|
| Working out the phasors | a quarter | A table, built in `main()`. The globals were the obvious place, but they are in the digest |
| Nine views, each narrowed by copies of boxes | a third | Narrowed in place, and handed to the loops as a pointer and two strides |
| Looking at the program's variables after each call | a sixth | Once for each tile and superstep |
| `observe`'s row of velocities, on the heap | | Computed in the stencil's loop |

That left 0.45 to 0.55 µs, with the set-up of one row in it. The plain loop and the MPI twin link the same objects, and so have the same changes.

With AVX-512, whole runs of that tile took 27% and 11% less time with rows of 116 and 128 cells, and in boxes of 12 x 2 rows, 13% less and 2% more. Those are the best of three
on a busy machine, with the checks' time in them. Rows do not begin on a cache line, so most wide loads straddle two. Padding them was not tried.

The checks of tiles with lists were first full spot checks, of a dozen rehearsals. They took 40% of a run of 8,000 small supersteps, mostly in page faults. They now have three.

## Against the plain loop and the peers

The rivals of `bench/run_skewing.py` link the program's own objects to a small runtime of MPI and OpenMP, so no change to a kernel can favour one side. With a synthetic survey
their gradients differed by the number of ranks. We think that its residuals are so small that the last bits of a sum show. So it now writes a survey of random traces.

Its first quiet runs were given time limits that were too short. Four nodes, the bare wave, elastic and the plate in C were cut off, and have no figures from it. Of the two runs of Kestrel that ended, one had 0.43 of the
plain loop's speed, and why was not found. A pass of 144 supersteps lasts only seconds, so one save or one poor choice of schedule can fill it.

A bare 8th-order wave on 560³ cells, with 32 threads of Zen 3, in three runs. Their answers were not compared, and both fuse multiplies and adds.

| | ms a step |
|---|---|
| YASK 4.05.04, the best of three blockings in space | 27-31 |
| with temporal blocking, the best of seven | 24-26 |
| Devito, a development version after 4.8.23, the best of six blockings | 28-31 |

YASK's own tuner was not used, and may do better. `bench/run_skewing.py wave --mib 2048` gave 22.9 ms, in one run on another host, where its plain loop took 36.7.

A kernel that added to its box's first cell, only in an eighth of the tiles and only after superstep 40, was stopped by a spot check in all four jobs, at supersteps 445 to 652. No node was blamed.
