# The redesign against the first version

Did one controller for resizes, threads that take tiles, and lanes for bulk data pay? These runs took turns with the first version, `9af6f78`.
Kestrel at rest went from 44% of a plain loop's speed to 91%, and saves from 1 Gbit/s to 11 or more. Resizes on a flat network stayed alike, and a grow behind thin uplinks became slower.

Tables show the range from the best run to the worst. [The benchmarks](../docs/benchmarks.md) have the current figures, the terms and the method.

## A grow and a shrink, with real compute

Eight nodes of 512 MiB grow to 16, and then give back 10. Each node has one core and a link of 575 Mbit/s, which carries its share in 7.5 s,
as 25 Gbit/s would at full size. All ran on one machine with 32 cores. These are three runs of `cf06851`, whose jobs were told their
greatest size with `--max-nodes`, in turn with three of the first version, `9af6f78`. MPI's three runs were taken earlier, on a machine of the same kind.
One later change to the pacing of drains, `32b66ad`, is not in these figures.

| | Bellows | Its first version | MPI, checkpoint and relaunch |
|---|---|---|---|
| A superstep on 8 nodes (s) | 1.8-2.0 | 2.4-3.4 | 1.7-1.8 |
| 8 to 16: stall (s) | 0.49-0.72 | 0.00-1.4 | 12-13 |
| until all are at work (s) | 6.0-6.7 | 6.2-13 | 14-15 |
| node-seconds lost | 57-64 | 45-108 | 218-225 |
| 16 to 6: stall (s) | 0.92-1.9 | 0.63-0.92 | 16 |
| strict stall (s) | 2.3-3.4 | 2.4-3.3 | 16 |
| until all are returned (s) | 21 | 25-27 | 4.4-4.5 |
| node-seconds lost | 199-202 | 217-295 | 137-140 |

The aim for a grow was 0.5 s, which two runs of three missed. For a shrink it was 1 s, which one missed. The first version stalled less in every shrink and in two grows,
but against its own longer supersteps. Each version's worst grow, and this version's worst shrink, came in the first round, when the machine had to wait for its host's processors.

Three more runs of `cf06851` also had a node killed. Their grows stalled for 0.36, 0.39 and 0.98 s, their recoveries took 1.6, 1.8 and 2.2 s, and their shrinks, from 15 nodes to 6,
stalled for 0.98, 0.94 and 1.85 s. The README's picture is the third and worst, from a round in which the machine waited for its host again. Some of its supersteps are as long
with no resize under way, we believe because of saves. The one such run of an earlier commit, `7b5b945`, stalled for **2.9 s, which breaks promise 5.**

With 2 GiB a node, only a smaller story fitted: 2 nodes grew to 4 and shrank again, each with 2 cores and 2,300 Mbit/s. That is three times as much
traffic for each core as at full size. In three runs of `e1850b9` the doubling stalled for 0.48, 0.60 and **2.8 s**, and the shrink for 1.4 to 1.5 s.

## The whole story on 33 machines

Each virtual machine has one node, with one thread of real compute and a link capped at 1,150 Mbit/s. The job holds 24 GiB, which is 1 GiB a node at first. Nine machines come over 45 s,
one node is killed meanwhile, and then 24 are taken back. The eight that stay have 4 cores, and the rest have 2. Their hosts are shared, and their speeds vary.
These are three runs of `e1850b9`.

| | Aim | Three runs |
|---|---|---|
| A superstep on 24 machines (s) |  | 3.4-4.1 |
| Nine more come, and one is killed: stall (s) | 0.5 | 0.00-0.36 |
| from the kill to the end of a superstep (s) |  | 5.4-6.3 |
| the longest wait of a newcomer (s) | 20 | 30-31 |
| 32 to 8: stall (s) | 1 | 1.0-3.9 |
| strict stall (s) |  | 7.2-10 |
| a superstep on those 8 (s) |  | 9.5-9.8 |
| until all are returned (s) | 120 | 47-62 |
| the error of the estimate | 25% | 3.8-18% |

**The stall of 3.9 s breaks promise 5.** One survivor's kernels were a quarter slower than the others' for three supersteps. The longest waits are of newcomers
whose grow the kill undid. The first save lengthens half of the supersteps on 24 machines, so the grow's stall is flattered by up to 0.5 s. No run rebalanced more than once. [The journal](real-machines.md#the-third-round) has more.

## Speed when nothing is resizing

These ran on three virtual machines with 8 cores, taking turns with `9af6f78`, and every answer was checked. A cell has the median and the range of nine runs
with default settings, or of three without saves. The machines are noisy: their cores differ in speed by up to three times, and from one run to the next. That is why
some figures are far over 100%. Kestrel's best figures on four nodes came when the plain loop was slow: against that loop's usual 67 ms, its 81 ms is 83%.
[The runs](runs/at-rest.txt) name their commits.

| Speed, as a share of the rival's | Aim | Now | Now, without saves | First version |
|---|---|---|---|---|
| Kestrel, 4 GiB on one node of 8 threads, against a plain loop: supersteps 13 to 60, with the first save | 90% | 78% (69-118) | 96% (85-123) | 46% (16-61) |
| the same on four nodes of 2 threads | 90% | 84% (66-96) | 71% (70-76) | 36% (18-52) |
| Supersteps 61 to 300 on one node, six runs | 90% | 91% (84-121) | | 44% (17-49) |
| the same on four nodes | 90% | 94% (68-101) | | 44% (37-46) |
| A light stencil on four nodes, against MPI, with 100 ms between exchanges | 95% | 103% (62-151) | 88% (82-110) | 94% (66-129) |
| with 10 ms | 90% | 115% (107-147) | 120% (96-122) | 81% (52-88) |
| with 1 ms | 70% | 80% (75-128) | 121% (100-136) | 45% (31-70) |
| with 1 ms, and a reduction in every superstep | 70% | 73% (64-92) | 125% (94-131) | 44% (33-61) |

| Wall time for a tile of 64 cells in a superstep (µs) | Aim | Now | First version |
|---|---|---|---|
| On one thread | 2 | 1.3 (0.64-1.6) | 5.3 (4.2-8.2) |
| On eight | 2 | 0.35 (0.15-1.1) | 32 (22-48) |

Two examples have a twin that is written with MPI, and give its bytes. Each is sized for about 10 ms between exchanges on 8 ranks, and the aim is 90%. A run lasts about
ten seconds, so its first saves weigh more than they would in a long job. Nodes send their halos through encrypted sockets, and the ranks through shared memory.

| Speed, as a share of the twin's | On 8 cores | The same, without saves | On 8 of a larger machine's 32 |
|---|---|---|---|
| Flow as one node of 8 threads | 120% (108-146) | 117% (111-126) | 105% (100-117) |
| as two nodes of 4 | 114% (101-132) | 107% (94-107) | 103% (96-104) |
| as eight nodes of 1 | 88% (76-131) | 82% (80-100) | 82% (80-87) |
| Elastic as one node of 8 threads | 102% (80-124) | 106% (104-112) | 106% (96-112) |
| as two nodes of 4 | 94% (74-107) | 89% (88-109) | 84% (72-112) |
| as eight nodes of 1 | 72% (64-79) | 87% (76-89) | 69% (62-77) |

A node scales to 32 threads as far as the memory does. Its threads share a lock, which lets through a little over a million tiles a second, but only tiny tiles come so fast.
These are three runs each.

| On a machine with 32 cores | 1 thread | 8 | 16 | 32 | Two nodes of 16 |
|---|---|---|---|---|---|
| Kestrel, against a plain loop on as many threads | | | 90% (81-90) | 86% (83-88) | 81% (78-82) |
| Wall time for a tile of 64 cells (µs) | 1.0 (0.83-1.1) | 0.38 (0.38-0.41) | | 0.74 (0.72-0.81) | |

[The journal](catching-mpi.md) says where the rest of the time goes.

## Moving bytes

These are three or four runs each of `556c010`, with Kestrel's real compute and encryption. Only the last two rows are on shaped links, and the rest are on loopback.
Nodes had 8 threads on the machine with 32 cores, and 4 on the virtual machines with 8. There the first version, `9af6f78`, ran in turn with this one.
The rate, the processor time and the projected reclaim all miss their aims, and [the journal](lanes.md) says why. So do the worst runs of the saves' cost, the spill and the full links.

| | Aim | 4 GiB a node, 32 cores | 2 GiB a node, 8 cores | The first version, 8 cores |
|---|---|---|---|---|
| Saves back to back between two nodes (Gbit/s each way) | 80% of the streams | 12-13 | 11-13 | 0.80-1.0 |
| plain TLS streams, in the same runs |  | 17-18 | 18 | 17-20 |
| The first save (s) |  | 3.8-4.1 | 2.2-4.8 | 17-20 |
| Core-seconds to move a GB to a newcomer, at both ends together | 1.5 | 4.4-4.6 | 2.3-4.5 | 6.6-8.5 |
| plain TLS streams, in the same runs |  | 1.5-1.6 | 1.4-1.5 | 1.4-1.5 |
| Taking 7 nodes of 9 back, of 1 GiB or 256 MiB each (s) |  | 7.0-7.3 | 4.3-6.1 | 9.4-14 |
| 200 of Kestrel's 256, projected from that (s) | 90 | 155-239 | 382-538 | 893-1,327 |
| What default saves cost (%) | 2 |  | 1.1-3.0 |  |
| The most that they add to a superstep (s) | 0.5 |  | 0.17-0.25 |  |
| the same with memory for 2.5 shares | 0.5 |  | 0.38-0.57 |  |
| Memory between saves, in shares of the grid | 3.3 |  | 3.2 |  |
| On links that halos fill, a save of 48 MiB that the wire needs 4.2 s for (s) | 17 |  | 12-18 |  |
| and a doubling that it needs 2.1 s for (s) | 8.4 |  | 6.3-11 |  |

## Many small nodes, this version against the first

Each node holds 64 MiB and sleeps through its supersteps, on a virtual machine with 8 cores. These are three runs of each version. The two
later versions were taken in turn, and the earliest afterwards.

| Stall, and then time until the resize was over (s) | `015286b` | First version, `9af6f78` | First working version, `527af91` |
|---|---|---|---|
| 32 nodes to 64 | 0.04-0.14; 7.1-10 | 0.03-0.09; 6.2-8.5 | 0.10-0.13; 7.1-10 |
| 32 to 58, over 90 s | 0.10-0.28; 13-14 | 0.01-0.04; 14-16 | not run |
| 64 to 39 | 0.09-0.24; 15-16 | 0.10-0.14; 15-16 | 0.51-0.80; 16-17 |
| 32 to 7 | 0.08-0.12; 73-75 | 0.07-0.13; 75 | 0.00-0.73; 77-78 |
| 32 to 64, behind uplinks with an eighth of the nodes' bandwidth | 0.13-0.27; 117-158 | 0.01-0.02; 100-105 | not run |

On a flat network the two are alike, but that a doubling's commit missed a boundary in one run of three. Behind thin uplinks this version is slower.

The next scenarios are made from faults that were seen in the first version. All but the last have uneven costs. The last has 480 processes of 4 MiB on those 8 cores,
where a save alone adds 2 to 4 s to a superstep. **Its stall breaks promise 5.** Here the first version showed only the slow supersteps after a fall back, and
the newcomers' wait, each in one run. For the other faults these runs show that they are absent, and not that a change cured them.

| | Aim | `015286b` | `9af6f78` |
|---|---|---|---|
| A node is killed while newcomers are being seeded: the slowest of the next six supersteps, beyond the usual (s) | 1 | 0.00-0.18 | 0.30-0.33 |
| A fall back to a checkpoint: the slowest of the next six supersteps, beyond the usual (s) | 1 | 0.12-0.48 | 0.10-16 |
| Two reclaims and a grant overlap: the longest wait of a newcomer (s) | 20 | 19-23 | 20-31 |
| the error of the second reclaim's estimate | 25% | 0.04-53% | 2.3-4.0% |
| the most bytes that a node sent after its release |  | 0.00-8,182 | 0.00-10,770 |
| 192 of 480 are reclaimed, and one that stays loses its power: from the cut to the end of a superstep (s) | 22 | 21-24 | 22-23 |
| until all are returned, and switched off at once (s) | 120 | 56-62 | 59-63 |
| stall (s) | 1 | 2.4-5.5 | 1.4-2.3 |

## Many small nodes, in the first version

These runs test the protocol with many nodes, and say nothing about speed: each node holds 64 MiB on a link of 72 Mbit/s, and sleeps
through its 4 s supersteps. They are three runs of `8aaa239` on a machine with 32 cores.

| Resize | Stall (s) | Strict stall (s) | Until all are at work, or returned (s) | Node-seconds lost |
|---|---|---|---|---|
| 64 to 128 at once | 0.04-0.05 | 0.04-0.05 | 6.5-8.5 | 437-534 |
| 64 to 117, over 90 s | 0.00 | 0.19-0.27 | 14-19 | 420-552 |
| 128 to 78 | 0.13-0.21 | 1.3-1.4 | 15-16 | 631-656 |
| 64 to 14 | 0.22-0.33 | 14-15 | 74-75 | 2,847-2,927 |
| 64 to 14, and a survivor is killed | 0.24-0.31 | 16 | 93 | 4,849-5,033 |

The rivals were run once each, at `857f816`. MPI wins the deep shrink, because it keeps no second copy and its nodes can go after one write.

| Stall in seconds, and node-seconds lost | Bellows | Stop, copy and resume | MPI, checkpoint and relaunch |
|---|---|---|---|
| 64 to 128 | 0.04-0.05, 437-534 | 2.9, 803 | 13, 2,156 |
| 128 to 78 | 0.13-0.21, 631-656 | 4.9, 1,043 | 14, 1,284 |
| 64 to 14 | 0.22-0.33, 2,847-2,927 | 31, 3,601 | 47, 1,147 |

![Superstep time through a grow and a deep shrink, beside three alternatives](../docs/resize.png)

Behind rack uplinks with an eighth of the nodes' bandwidth, the doubling stalled 0.05 s but took 89 s, and lost only 6% fewer node-seconds
than stopping did. An unpaced transfer there stretched a 4 s superstep to between 14 and 42 s.

With 4 to 8 MiB a node, up to 1,000 processes fit on one machine. These are three runs of `491a858`.

| Resize | Stall (s) | Until all are at work, or returned (s) |
|---|---|---|
| 256 to 469 over 90 s, with a crash | 0.00-0.01 | 28-40 |
| then 200 back | 0.22-0.26 | 22-25 |
| 200 back from 256 | 0.72-0.79 | 80-82 |
| 500 to 1,000 | 0.10-0.34 | 19-33 |
| then 400 back | 0.26-0.33 | 25-29 |

On 8 cores instead of 32, taking 200 back from 256 stalled for up to 1.4 s. The same stories ran on 68 separate machines at `23a1e19`. The
grow stalled 0.15 s, and the release that followed 0.33 s; earlier commits had stalled for up to 1.2 s. [The journal](real-machines.md) has each run.

## The first version in the simulator

### What 2,400 nodes and 250,000 tiles cost

Times are **real** processor time, on a shared and overloaded machine, with cold caches. The
simulator does not charge them to its clock: a call that falls on a barrier would add its time to
that superstep.

| One run each | Grow | Reclaim | Crash |
|---|---|---|---|
| Longest call on the coordinator's protocol thread (ms) | 50 | 140 | 480 |
| Longest plan, on a thread of its own (s) | 0.79 | 0.44 | 0.13 |
| The record in etcd (kB) | 486 | 647 | 239 |
| Largest news sent to a child (kB) | 353 | 472 | 79 |

All simulated nodes share one heap, so these calls vary: earlier runs had up to 1,273 ms in the grow, most of it
in `malloc`, and up to 271 ms on other nodes.

etcd takes 1,573 kB in a request. The record reached 882 kB when 400 random nodes left a job that had grown
in 13 resizes. With each node's tiles in 13 scattered places and 400 leaving, it is 687 kB. A record of over
1 MiB is written in pieces and still swapped as a whole, so that limit cannot stop a job.

### Growth

![Costs of the control plane, from 16 to 2,400 nodes](../docs/growth.png)

- A superstep's messages, bytes and latency at the busiest node follow the tree, which widens with the
  logarithm of the job. `tests/scale/scale_test.cpp` fails if one of them outgrows the logarithm up to
  1,000 nodes. It also checks that 300 nodes joining, or getting SIGTERM, in one second make at most two
  resizes, that a stream of arrivals does not hold up planning, and that a trickle of signals is met in time.
- Control is everything but faces and the bulk lane. The reduction runs from the last tile's end to
  the decision, and the barrier on until the last node hears it. Nodes start over 1.1 s.
- Three costs are linear, and none is paid each superstep. A resize brings a report from each node
  that receives tiles. A census brings every tile's cost, after each switch and otherwise at
  intervals that lengthen with the job. A node that joins has a connection with the coordinator, or two
  if it had to ask again, until they have idled for a minute. So that one needs up to 5,000 descriptors for 2,400 nodes.
- **Idle nodes, real:** in a job of 1,000, a spare node takes 0.07% of a core and 3.6 MiB of private memory,
  and one with a small tile at most 0.27% and 6.2 MiB. The coordinator takes 0.42% and 23 MiB, in the minute
  after the others have joined.

### What the model leaves out

- A simulated tile is 32 bytes that weigh as much on the wire as a real one, and it crosses as one
  chunk. So the bulk lane's window is not exercised. It is assumed to work: links run full, and bulk
  traffic delays other messages by at most 5 ms a link. No packet is lost. The network is flat.
- Kernels vary by 2%. A node copies tiles at 20 GB/s, a plan takes 0.5 s (less in the small
  stories), and etcd answers in about 12 ms. There are no periodic checkpoints, and nothing spills.
