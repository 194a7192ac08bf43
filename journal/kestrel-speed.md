# Kestrel against its roofline and its rivals

**The aim** was twice the plain loop's speed on one node of 32 threads, 1.6 times on four of 8, and 1.1 times YASK's. **None was met.** Kestrel is quicker, above all on whole tiles and small grids.
But the change that did most helps its rivals more, and against them it has lost ground.
[Later work](kestrel-roofline.md) has other rooflines, and found that prefetching gains on a Xeon, where aligned rows do not.

## Where it stands

A quiet Zen 3 with 32 cores, 464 x 458 x 459 cells, default options with saves. ms for a forward superstep, in three runs. Every gradient equalled the plain loop's.

| | ms | Speed over the old plain loop | Over the plain loop with sums in threes |
|---|---|---|---|
| `plain-forward`, which sums in every step | 58-60 | 1 | |
| The plain loop with Kestrel's present kernels; under MPI | 32-33; 37-38 | 1.8 | 1 |
| Bellows, 1 x 32 | 30.3, 33.4, 30.1 | 1.8-1.9 | 0.96-1.09 |
| Bellows, 4 x 8 | 37.6, 38.0, 38.8 | 1.5-1.6 | 0.85-0.87 |
| [At 9c29a73a](runs/skewing-9c29a73a.txt), on another day: 1 x 32; 4 x 8 | 32-35; 44-53 | 1.6-1.8; 1.1-1.3 | |

**The roofline** is memory, at about 125 GB/s. Sums in threes move 32 bytes a cell, or 25 ms. Diamonds six supersteps tall would save 10 of the 16 that are not the sums', which makes 17 ms. The arithmetic, from the cache, needs about 3.

**Where the threads' time goes.** Two nodes of four threads on a busy Zen 5, with 1.8 GB in rows of 232, as shares of all processor time: the stencil 39%, the sums 18%, copies for saves and faces 8%, fresh pages for saves 6%,
yielding and switching 6%, ghost cells 2%, the search for NaNs 3%, and lanes waiting for each other 3%. The stencil takes three times as long as it does from the cache. So the threads mostly wait for memory, and not for each other.

## Sums in threes

A forward step moves 64 bytes a cell, and 48 of them are the six sums. But a step has three pressures at hand: the one that it overwrites, its own, and the one that it makes.
So the middle step of three adds all their terms, in the old order and with the old bits, and the mean falls to 32 bytes. No field is added. The gradient is summed in the same way.

The difficulty was the state between steps. Within a three the sums are a step behind or ahead, and an older job may have stopped anywhere.

| Option | |
|---|---|
| Go by the time alone | An older job that stopped within a pass would count a step twice, or not at all, in silence |
| Other phases for the three kinds of step, or a mark in the globals of each | `amend` replays the iteration, so it would refuse every older job |
| Sum in threes only within a sweep, where nobody sees the state | Needs a new interface in four languages, and gains nothing in a resize, or on nodes too large to skew |
| **A mark that the iteration before has set** | An older job lacks it, and ends its iteration the old way. It is cleared before the job can end, so finished inversions keep their digests |

A job that `--steps` cuts short has another digest than before. To flush the sums there would keep it, but a later `amend --steps` would then have to know where they were flushed.

## What each change gains

A driver ran the sweep alone, with no protocol, saves or trials (715dca52 has it, and the variants that lost). Zen 3, 32 threads, the best band, ms a superstep over three runs.

| Rows of | 116, in four lanes | 232, in two | 464, whole | 464, not skewed |
|---|---|---|---|---|
| As it was | 28-33 | | 38-46 | 63-70 |
| Explicit vectors | 29-35 | | 40-44 | 63-70 |
| and sums in threes | 22-26 | | 27-31 | 37-41 |
| and rows that begin on a cache line | 23-24 | 22-24 | 26-29; in thicker tiles 24-26 | 35-38 |
| and a prefetch two rows ahead | 23-24 | | 28-32 | 35-39 |

- **Sums in threes** gain a quarter when skewed, and two fifths on whole tiles, which is what a resize runs on.
- **Explicit vectors** gain nothing where memory is the limit. The compiler's loop ended in single cells: from the cache of Zen 5, a row of 116 took 1.85 ns a cell, and 1.37 with a last vector and shuffled neighbours.
  With the sums in threes and the quicker search, a job of 64³ cells went from 1.2 ms to 0.55.
- **One loop for the stencil and the sums** gained 6% on Zen 5, within much noise. It serves only forward passes without a PML.
- **Aligned rows** gained about 5%, and would change every program's arrays. **Prefetching** gained nothing. Neither was kept.
- **Whole rows.** On Zen 5, whose cores are up to 400 ns apart, rows of 232 took 35 to 53 ms on six threads, and whole ones 28 to 30. We think that the ghost cells at each row's ends are the cause.
  On Zen 3 whole rows lose a tenth or more. We chose them, up to 512 cells. **A heavy kernel that does not sum in threes loses more by that on Zen 3:** 38-46 ms against 28-33. Give it `--tile`.

The driver's 27 to 31 ms, in tiles thinner than a job's, became 30 to 33 in a job. We did not find how much of that is saves, the tuner's trials in passes of only 192 supersteps, or the host.

## Beside YASK and Devito

YASK was built with Intel's compiler, and has the best of about a dozen settings. Both rivals may fuse multiplies and adds. They were timed for 24 or 48 steps with no saves, and their centre cell was compared with `plain-forward`'s or with each other's.
Six cores of a Zen 5 whose other cores were overloaded, so only figures of one round can be compared. ms a superstep.

| | Round 1 | 2 | 3 |
|---|---|---|---|
| Bellows | 50 | 59 | 48 |
| Its plain loop | 63 | 61 | 49 |
| YASK, summing in every step: blocked in space; in time too | 51; 58 | 67; 59 | 48; 35 |
| **YASK, with sums in threes:** in space; in time too | 35; **29** | 44; **38** | 30; **25** |
| Devito: in every step; in threes | 103; 81 | 84; 51 | 54; 37 |

So Bellows has 0.7 to 1.0 times the speed of YASK as it was, and **0.5 to 0.65 times that of YASK with the same sums.** In a quieter minute the driver alone took 28 ms, and YASK soon after 29. On a grid that nothing was tuned to, 400 x 394 x 394, one run gave 26 ms, against 21 and 13 for the two kinds of YASK, and 50 for the plain loop. Neither rival was run on 32 cores.

**Why YASK's wavefronts won on a Xeon.** That setting has all threads share one block of 24 steps, which needs a last cache of hundreds of MB. Here, with 32 MB for a group of cores, it is the worst: 82 ms against 50 without.
What wins here is a block of three or four steps for each thread, much like our diamonds, and it gains only a sixth. The rest of YASK's lead is there without any skewing: one of its cores draws about 16 GB/s, and one of ours 9.
Its cells lie in aligned vectors that span several rows, so we think that it makes far fewer loads.

## The examples

Four cores of the quiet Zen 3, default options, as shares of the twin's speed over the whole loop, in three runs. In brackets is the second half of the loop, once memory has been touched and the tuner has tried skewing.

| | One node | Four |
|---|---|---|
| `multigrid --class B` | 60-75% (73-96) | 38-48% (50-62) |
| `rtm 128 400 3` | 56-67% (59-71) | 36-42% (40-47) |
| `elastic 220 220 220 150 150` | 49-70% (52-87) | 55-65% (57-73) |

The aim was 90% and 70%. [Larger tiles](tiles.md#fewer-tiles-for-small-jobs) are most of what was gained. These loops last a few seconds, and on Zen 5 a fifth of their processor time went on fresh pages, for frames and for the first save.

## What stands in the way

1. **The layout of cells.** Rows are not aligned, and a vector lies along one row. That is the likeliest cause of YASK's lead.
2. **The sums** are now three quarters of the least traffic. Longer batches need fields for more pressures.
3. **Four nodes** add 5 to 9 ms. Their saves, seams and idle threads were not worked on.
4. **The tuner** spends several stretches on a skewing that loses, as elastic's does. It chooses neither lanes nor the length of rows, which differ by processor.
