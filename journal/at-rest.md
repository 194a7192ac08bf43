# What the runtime costs at rest

**The problem.** With real compute, Bellows should reach 95% of the MPI version with saves off, and saves
should cost at most 5% more at 4 s supersteps. With the bare stencil (`rest-50ms`) it reached 35%.

**The machine** was a 32-core AMD EPYC virtual machine that other work kept 88-100% busy in every run below.
So the wall-clock figures show no target as met, and say little about by how much it is missed. Shares of
processor time, from `perf`, are steadier. All of this needs repeating on a quiet machine.

## Where the time went

`rest-50ms` on 8 nodes, saves off, in percent of the nodes' processor time. One run each.

| | Before | Results gathered |
|---|---|---|
| The kernel | 35 | 43 |
| The rest of the compute thread: face copies, malloc | 19 | 22 |
| The operating system: switching threads, and TCP | 28 | 15 |
| The protocol's thread, without TLS | 13 | 14 |
| TLS | 6 | 6 |

**Changed: results are gathered.** The protocol's thread was woken after each tile, and sent each face by
itself. Now a compute thread with a backlog wakes it only after 2 ms. All time over kernel time fell from 2.9
to 2.3. That was with 32 tiles queued ahead. We kept the protocol's 8, and did not profile that again.

**Changed: dropped saves are freed gradually.** Unmapping took 0.18 s a GiB in a test of its own, and faulting
the pages in 0.56 s. A node of 2 GiB drops 4 GiB at once, and did so on the protocol's thread. Now the shelf
frees a little for each blob that it takes in, so malloc can reuse the pages. We did not see the gain in a
whole run: the noise was larger.

The first version of that took the deep shrink (16 to 4 nodes) from 96% of `--memory` to 108%. Probably
memory freed in one of malloc's arenas was no use to a thread in another. When memory is tight, the housekeeper
now frees all that was dropped, twice a second, and the figure is 96% again (one run each).

**What did not help.**
- Prefetching the whole field before its halo is filled, the faces, or both. The time moved into the prefetch.
- Reserving a frame's size when its header arrives. A test forbids it, rightly: a peer could claim 64 MiB with
  four bytes.
- We guessed that the copies between Protocol Buffers, frames and TLS were the cost. They were about 2%.

## Figures

16 nodes on 16 cores, with `taskset`. Median superstep of each run, in seconds.

| | MPI | Saves off | Saves on | Trail | `machine_busy` |
|---|---|---|---|---|---|
| `rest-50ms` | 0.065, 0.107, 0.080 | 0.149, 0.137, 0.186 | not run | | 0.91-1.0 |
| `rest-4s` | 4.6, 5.2, 4.2 | 6.5, 6.9, 7.1 | 7.2, 7.1, 8.0 | 4, 4, 4 | 0.94-1.0 |

In a lull, MPI's supersteps took 3.8 s. In `rest-4s`, for each 100 of processor time in the kernel, a node spent
6 more with saves off, and 19 and 20 more with saves on (two runs, four supersteps each). The first figure
leaves out 3 that one run spent on a checkpoint, and includes rebalancing that the other load provoked.

Saves off took almost exactly twice the kernel's 3.6 s, which suggested two compute threads on one core. So
we pinned each node to a core of its own, by hand, for one short run each. Saves off then took 4.10-4.17 s,
which is 92% of MPI's best. With saves on, the mean of eight supersteps was 4.84 s, or 17% more. The driver
does not pin nodes, so give it more cores than nodes.

`large` would need about 110 GB, which we could not take on a shared machine. It ran at half the count: 4 to 6 to 3
nodes of 2 GiB. One run ended, on the right answer, with `machine_busy` at 0.88. Two others were stopped for
load, and a third was not checked.

| | Stall | Jitter at rest | In use, or released | Trail | Of `--memory` |
|---|---|---|---|---|---|
| 4 to 6 | 4.8 s | 7.7 s | 22 s | 18 | 97% |
| 6 to 3 | 5.5 s | 7.7 s | 48 s | 18 | 97% |

## Still missed

- **95% of MPI.** At 4 s the processor time allows about 94%, if the runtime has no core of its own. At 50 ms we
  measured 43-78%. Faces between a node's own tiles are copied twice, and with tiles of under 1 MiB they
  are about two thirds the size of the field. Larger tiles are the remedy that exists ([tiles.md](tiles.md)).
- **Saves within 5%.** They take about 13% of a core, or 7 ns a byte, mostly on the protocol's thread. The
  profile is flat: wake-ups, TCP, malloc's search of its bins, and the scan of queued pulls. A spare core would
  hide this, and `--save-every 6` should cut it by a third. Neither was measured.
- **`large`**, on stall, release and trail. Saves crossed at a fifth to a half of the link's rate. Pacing takes
  a busy processor for a queue, which may be why. Two supersteps just after the release took over 20 s. We suspect
  that tiles waited for their copies while the shelf spilled to a busy disk, but did not trace it.
