# The catalog and skewing, against 7a1920bd and against their targets

**Kestrel at rest is twice as fast on one node, and 1.5 to 1.9 times on four. Transfers have gained nothing. Kestrel's resizes are somewhat worse, and at 1,000 processes much worse.**

The versions took turns, three times each, on virtual machines with 32 cores of Zen 3. Every answer was checked. [The benchmarks](../docs/benchmarks.md) describe the scenes, and [the runs](../bench/results/README.md) name their commits.

## Old against new

| | Now | `7a1920bd` | `527af915` |
|---|---|---|---|
| Kestrel over a plain loop, 1 x 32: forward; iteration | 1.79-1.88; 1.70-1.79 | 0.86-0.90; 0.84-0.90 | |
| 4 x 8 | 1.35-1.54; 1.19-1.33 | 0.80-0.83; 0.77-0.84 | |
| Kestrel, 8 to 16: stall; in use (s) | 0.41-0.59; 8.6-10.7 | 0.23-0.34; 7.6-9.0 | |
| 16 to 6: stall; released (s) | 0.64-1.2; 29-33 | 0.53-0.71; 25-30 | |
| its longest pause at rest (s) | 1.3-4.0 | 0.42-0.63 | |
| The wave, 8 to 16: stall; in use (s) | 0.29-0.86; 7.7-8.7 | 0.49-0.51; 6.7-7.1 | 0.65-0.75; 7.4-7.9 |
| 16 to 6: stall; released (s) | 1.4-1.7; 25-27 | 1.2-2.0; 25-32 | 0.25-0.72; 23 |
| a superstep on those 6 (s) | 2.5 | 2.4-2.5 | 3.3-3.4 |
| Nine nodes of 1 GiB to two (s) | 7.5-9.3 | 7.8, 8.3, and 18 on a busy host | |
| Seeding a second node: seconds; core-seconds a GB | 2.2-2.8; 4.8 | 1.8-2.3; 4.1-4.7 | |

One more run at rest, of `d6fbf0f3` on another machine, gave 1.81 and 1.63 on one node, and **1.17 and 1.12** on four. One run cannot tell the machine from the code.

`527af915` stalls less in the shrink largely because its own supersteps are a third longer. It ran only the wave: its `export` lacks the option by which Kestrel's gradient is checked.

A median is a poor B for skewed supersteps, which end in bursts. It came out as low as 0.04 s, which overstates Kestrel's stall by up to about 0.1 s, and its node-seconds lost too.

## 1,000 processes

`491a858` [stalled for 0.1 to 0.35 s](runs/scale-last.txt) in `thousand`, and returned 400 nodes in 25 to 29 s with two copies. Now both resizes stall for over 4 s, in both of two runs.
In the second the drain committed after 22 s, but no save ended in the 175 s until the job's end. All 400 went at the deadline, with the save on disk and some tiles in one node's memory only.
In the first they went together after 97 s, which we take for the job's end. The cause was not found, and `7a1920bd` was not run.

## Targets

Causes with a link were found there. The others are our reading.

| | Target | Measured | What bounds a miss |
|---|---|---|---|
| 128 to 78: mean release | 10 s | 15-17 | [Seeds come first, and then a new cut](drains-by-repair.md) |
| 64 to 14: node-seconds lost | 1,600 | 3,020-3,100 | [Slices were not built](a-crash-in-a-reclaim.md) |
| with a crash at the worst of nine moments | 110 s | 105-107, at one moment | [113 to 117 at the worst, simulated](a-crash-in-a-reclaim.md) |
| with preemptible leavers: mean; last | 35; 65 s | 69-71; 77-80 | Not found. The times are those of a plain drain |
| 14 to 64: longest wait | 83 s | 106-110; half rate not run | A recovery of 25 s, and supersteps of 19 |
| Busiest node, once level | 1.15 | 1.01-1.07; once 1.34 among 1,000 | |
| Gap between checkpoints, in intervals | 1.25 | up to 1.10; 1.38 with supersteps of 19 s | A checkpoint waits for a boundary |
| A release's estimate | 25% | up to 24%; 84% among 1,000 | See above |
| Kestrel, 1 x 32: forward; iteration | 2.0; 1.8 | 1.79-1.88; 1.63-1.79 | [The kernel's own time](skewing.md) |
| 4 x 8 | 1.6 | 1.17-1.54; 1.12-1.33 | [Seams, and crews that wait for one thread](skewing.md); saves |
| Heat, against MPI | 3 | 5.1-5.5; 3.7-4.2 in C | |
| Elastic, against MPI | 2.5 | 0.95 | [Every phase pays the whole reach](skewing.md) |
| A reducing superstep, over MPI's by TCP | 2 | 8.8 | [Small messages cross three threads](skewing.md) |
| Flow and elastic on 8 x 1 | 0.95 | 0.87, 0.62 | The same |
| Longest time in which no superstep ends | 2 s | 1.3, 1.5, 4.0 | The 4.0 was the machine's first round; not examined |
| Into a survivor, 1 GiB a node | 25 Gbit/s, or 70% of plain lanes | 5.5-8.5, or 20-30% | Lanes share cores with kernels; see below |
| Processor time for a seeded GB, over plain lanes' | 1.2 | 3.0 | See below |
| 200 of 256 at 6 TB | 85 s | 180-276, by proportion | That rate |
| Stall with no idle core: 8 to 16; 16 to 6 | 0.3; 1 s | 0.29-0.86; 0.64-1.7 | Transfers and shadows take the one core |
| Stall among 1,000 | 0.5 s | 4.2-5.3 | Not found |
| `rtm` on one node, over OpenMP | 0.9 | 0.52 small, 1.2 large | The small case's supersteps take 1.3 ms |
| `multigrid` B on four nodes: time over MPI's | 1.25 | 3.3-4.2 | Small messages |
| `pic` on four nodes: even; skewed | 1; 2 | 0.78-1.09; 0.88-0.97 | On one node 1.03; 1.8-2.2. Runs of under 15 s leave balancing little time |
| its memory, over its particles' | 5 | 3.6-5.1 on one node, 5.4-8.9 on four | Saved copies. It is the sum of the nodes' peaks |
| Numba's time over C++'s | 1.2 | 1.03-1.11 | |

**Not measured here:** a loss 15 s after a doubling, a node of 23 GB, ragged regions, jitter on 64 nodes, YASK and Devito, AVX-512, and 2,400 processes.
A reclaim with 4 GiB a node had not ended, with its reference run, in the 170 s that we gave it. Nine such nodes do not fit in 125 GiB, so it had four.

## Where a seed's time goes

We profiled a doubling on three busy cores of Zen 5, three times with each version. A GB cost the sender's lane 0.5 to 0.8 core-seconds, the receiver's 0.7 to 2.4, and each protocol thread 0.2 to 0.65. The versions did not differ beyond the noise.
In the one profile that we read, clearing fresh pages on the lane took twelve times as long as the lane's next function. [Room is made early for a drain's save](a-drains-pause.md), but a seed still lands on untouched pages.
That need not explain the 4.8 above, since a fresh GB cost the plain streams only 0.11 there. Nothing was changed.
