# What holds Kestrel's step, on two processors

**The aim** was twice the speed of a plain loop with the same kernels on one node, 1.6 times on four, and 1.1 times YASK's. **None was met.** On a Xeon an iteration now takes 12 to 33% less time, and the forward pass has
0.86 to 0.95 of YASK's speed. On Zen 3 the first aim lies beyond the roofline. This follows [the sums in threes](kestrel-speed.md).

## The rooflines

No counters could be read, so these come from arithmetic and from a spike that runs the step on one array, with no tiles and no checks (ec8796fd). The grid is 464 x 458 x 459.

A cell takes about 55 operations for the stencil and a mean of 12 for the sums. A plain loop moves 16 bytes for the stencil and 16 for the sums.
**Diamonds of band 3 save none of the second half,** since they add to each sum only once. To add twice takes a band of 6, which by our count needs over 20 MB of cache for a thread with whole rows.

| ms a superstep, one run each | Zen 3, 32 threads | Emerald Rapids, 8 threads |
|---|---|---|
| Memory, read and written | 112-130 GB/s | 114 GB/s |
| Cache that a thread could use | 2 to 4 MB | 16 MB or more |
| The spike: plain; bands of 3; of 6 | 32; **24**; 39 | 39; 31; 26, with prefetching |
| The same without the sums: plain; bands of 3 | 17; 10 | 16; 15 |
| A job with saves, at 2fe77f1d; its plain loop | 29; 31 | |

- **Zen 3 is bound by its bus.** The sums alone take 13 ms, and the stencil at least 7 more. So no diamond that fits the cache can pass 1.55 times the plain loop. The spike has 1.37, and a job's steady stretches take 24 to 29 ms.
- **The Xeon is bound by each core.** Without the sums, skewing gains almost nothing: a vector takes about 55 cycles, which we put down to two threads sharing two vector ports. The rest was waiting for single loads, with the bus far from full.

## What each change gains

Four threads of a busy Xeon. The sweep ran alone, with the variants in turn, and these are medians of 7 to 25 runs. Single runs differ by a third.

| Time saved | Skewed | Whole tiles | Kept |
|---|---|---|---|
| Prefetching the rows that come from memory | 0-18% | 15-25% | yes |
| and the next row of the same plane | 3-7% | none | yes |
| and the other planes' rows, into the first cache | 0-5% | 3-4% | yes |
| The gradient's terms in the stencil's loop, of the adjoint pass | 14% | 18% | yes |
| the same, held to AVX2 | 12% | 15% | yes |
| Two planes at once; unaligned loads for shuffles; aligned rows (6bfdb0f9) | within the noise | | no |
| Halos copied by `rep movsb`, with prefetching, or past the cache (081d8e76) | none | none | no |
| Wider tips, or four planes in a front | none, or a loss | | no |
| Rows cut in two, so that taller diamonds fit (c7ef270f) | **35% lost** | | no |
| Several threads in one diamond, by rows or by levels (the spike) | a quarter or more lost; on Zen 3 8% or more | | no |

Prefetching had [gained nothing before](kestrel-speed.md#what-each-change-gains), and we nearly left it at that. But that was on Zen 3, where the bus is full, and where the spike lost up to a sixth by it.
So only the version for AVX-512 prefetches. **It has not been timed on Zen 4 or 5,** which run that version too.

Three changes are the runtime's.

- **A sweep refilled the ghost cells of every field** at each box on an edge, if any field had a rule. With whole rows that is every box. Only a swap can spoil them, and only at an edge with a rule. That had been a tenth of elastic's profile.
- **The hash of staggered seams** takes one multiplication a word, where it took two and three shifts. It had been 4% of elastic's time. The two were timed only together.
- **The tuner gave up a whole stretch** whenever the band that it wanted to try was still being planned, as happened on four nodes. It now keeps the best so far. On Zen 3 such a stretch took 39 ms a superstep, against 30.

## Where it stands

Eight threads of the same Xeon, 368 x 364 x 364 cells, which nothing was tuned to. `bench/run_skewing.py kestrel --mib 2048 --steps 144`, with saves, three runs in turn. Every gradient equalled the plain loop's.

| ms a superstep: forward; a whole iteration | At 2fe77f1d | Now |
|---|---|---|
| 1 x 8 | 23-26; 25-30 | 19-22; 19-22 |
| 4 x 2 | 27-31; 27-32 | 23-27; 23-27 |
| The plain loop, with today's kernels | | 16-22; 15-21 |
| YASK 4.05.04 with sums in threes, the best of eight settings | | 17-20 |

The plain loop gains at least as much as a job, so a job has only 0.77 to 1.0 of its speed, and 0.58 to 0.94 as four nodes. Of a sweep's time the kernel has 77%, copies to halos 6%, the search for NaNs 5%, and the calls' own work about 6%.
YASK was built with Intel's compiler and may fuse multiplies and adds. It ran 48 steps with no saves, and its centre cell equalled `plain-forward`'s to five digits. Devito was not run again, and neither YASK nor these changes were timed on 32 cores.

The examples had four of those threads, in three runs in turn, and their last lines agreed with their twins'. The aim was 90% and 70%, and only elastic has gained.

| Share of the twin's speed, over the whole loop | One node: at 2fe77f1d; now | Four |
|---|---|---|
| `elastic 220 220 220 150 150` | 66-73%; 85-95% | 53-68%; 59-74% |
| `rtm 128 400 3` | 75-81%; 73-81% | 48-51%; 42-55% |
| `multigrid --class B` | 67-72%; 63-77% | 43-51%; 45-52% |

## What a save costs a sweep

As 4 x 2, in one run each, a save every 100 supersteps took the mean from 27 ms to 31, and one every 50 to 32. That is 0.25 to 0.4 s for a save of 2 GiB, or 10 to 14 supersteps.
Nearly all of it falls on the superstep after the save, which took 430 to 680 ms where a band's end takes about 150. Every tile is then copied before any box is computed. The cipher, the hashes, the sockets and that copy are a tenth of the profile.

## What stands in the way

1. **The sums' bytes.** With a sponge, 70% of the default grid's sums lie in it, where the gradient is not used. A PML leaves them out already. To do so with a sponge would change every digest and exported gradient, so we did not.
   Nor do we skip cells that the wave has not reached. That keeps the bits, but would gain most in a benchmark's short passes, and make tiles' costs change through a shot.
2. **Ghost cells.** Tiles of 39 x 39 rows copy 41% of the pressure in every superstep, and those of the small `rtm` all of it. Only one array for all of a node's tiles would end that.
3. **A phase's first superstep** is checked on one thread, in about nine rehearsals of a whole tile: 0.5 to 0.9 s for each of Kestrel's passes, and up to 2.9 s on four nodes. It is a fifth of multigrid's loop, and nothing to a long job.
   Rehearsals now make two passes fewer over their copies, which was not timed by itself. It may be part of [the second that was not traced](against-e699a4ad.md), but we did not show that.
4. **Four nodes** add about 4 ms on Zen 3. By the profile and by arithmetic, seams, faces and idle threads have about equal shares.
