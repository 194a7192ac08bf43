# What the runtime costs at rest

A job that is not resizing should run as fast as the same job under MPI, and this entry is about where the first version lost
time. It made saves rarer and woke the protocol's thread less often, which cut what saves cost from 10-14% of the run time to
7-12%. With supersteps of 50 ms it still reached only 60-66% of MPI's speed. Those were patches on a design in which one
thread handled every tile and every byte, and that design has since been replaced. The profiles and the wrong guesses still
hold.

**The problem.** With real compute, Bellows should reach 95% of the MPI version with saves off, and saves
should cost at most 5% more at 4 s supersteps. The first figures, from a busy machine, were 92% and 17%.

**Where it stands.** The lines are in [journal/runs/compute.txt](runs/compute.txt).

| 8 nodes, three runs each, alternately | Saves off, of MPI's speed | Saves cost | Before (`661f7ec`) | Trail |
|---|---|---|---|---|
| `rest-4s`: 14 supersteps of 3.1 s | 100, 100% (two runs) | 7, 8, 8% | 10, 12, 14% | 8 |
| the same for 35 supersteps of 4 s | | 1, 5, 5% | 7, 4, 5% | 7 |
| `rest-50ms` | 66, 63, 62% | 10, 9, 6% | 55, 56, 58%; 2.4 to 2.6 times | 167 |

"Before" is set against the same runs of MPI, and at 4 s of saves off. Drift between runs is as large as the gain in the
second row, and the 1% is drift. Within a run, a save lengthened its supersteps by about 1.3 s in all before, and by 1.0 s now.

So the first aim is met. The second is met, narrowly, by a long job with 4 s supersteps, and **missed by `rest-4s`**.
Its 11 supersteps that count hold two saves, where a long job has one in 7. One of them is the job's second, which first touches
the memory for a second pair of copies: 1.2 s a node. On 16 nodes we have only the earlier 10 to 17%.

Three more runs of each, at `8aaa239`, gave 98, 94 and 99% of MPI's speed, and 12, 11 and 10% for saves in `rest-4s`. In the longer
job saves cost 3, 1 and 0%. `rest-50ms` had 64, 60 and 62%, and -1, 7 and 11%. So by the worst run, the first aim is just missed too.

**The machines** are virtual ones on AMD EPYC hosts that have other tenants: one with 32 cores, and two with 8.
Nothing else ran in them. Still, one build's superstep drifts by 3% within minutes, and the bare stencil's,
which is bound by memory, by 30%. Each node and each MPI rank is confined to one core, so all that the
runtime does, and the testbed's switching too, comes out of the kernel's time. Unconfined, 16 nodes on 32
cores would get for nothing what MPI's ranks cannot use.

## Saves off

On a quiet machine nothing had to change: the first run reached 97.7%. The 92% was the other load.

## Saves

At first a save of 256 MiB lengthened the supersteps that it fell in by 1.2 to 1.5 s in all, and came every
fourth superstep. The profile was flat. What we changed, in the order of its effect:

- **Saves come less often.** The saved superstep may trail by 8, and trailed by 5. The coordinator now times
  its saves, and leaves 4 to 7 supersteps between them. This is most of the gain. Its price is that a crash
  costs up to three supersteps more.
- **A save reuses the memory of the last but one**. Malloc had been left to do that, and gave
  pages back in between. A node's peak fell from 1,627 to 1,415 MiB, and in the half-size deep shrink from 96%
  of `--memory` to 89%.
- **Chunks are put together on a copying thread.** The protocol's thread had faulted in each tile's pages.
- **The protocol's thread has a malloc arena to itself.** With four arenas it spent 14% of its time in
  `_int_malloc` while large nodes saved, and with eight 2%.
- Smaller: the scan of queued pulls, a report on all shadows every 4 ms, a scrub of copies with nothing to
  scrub, an ack for each chunk beside its grant, and xxHash without its wide vectors. None was timed alone.

That left 0.9 to 1.5 s a save. We then counted samples over whole periods of 12 supersteps and one save, for each node.
About 0.4 s of each row is halos and the like. One run each:

| Seconds | Kernel, in the compute thread's time | Kernel, otherwise | libcrypto | Copies and malloc | Our code | All |
|---|---|---|---|---|---|---|
| before | 0.45 | 0.33 | 0.19 | 0.30 | 0.15 | 1.49 |
| with a wider cipher ([transport.md](transport.md)), which counts as our code | 0.49 | 0.33 | 0.02 | 0.31 | 0.21 | 1.43 |
| and dozing | 0.22 | 0.26 | 0.02 | 0.30 | 0.20 | 1.08 |

**The cost was waking, not passes over bytes.** A saved byte is copied ten times outside the kernel and hashed once at
each end, but most copies are within the cache. In one period a node switched threads 32,000 times, as each chunk and each grant
interrupted a kernel. Now a node with no core to spare **dozes** for 4 ms after a message while kernels are queued, divided by
its threads, and switches 15,000 times. On 4 to 6 to 3 confined nodes, two runs each, newcomers were in use after 9.2 and 9.6 s
(9.0 and 9.0 without dozing), and leavers gone after 19.1 and 19.5 s (19.3 and 18.8). The grow stalled 0.08 and 0.18 s (none),
and the shrink 0.68 and 0.53 s (0.81 and 0.23). What is left is mostly TCP and the testbed's three hops.

**A longer interval had a price elsewhere.** The second save moved from step 5 to step 7, which is where `grow`
makes its request. It is the one that faults in a second pair of copies, and the stall at half size was 0.41 and 0.18 s. Now the
interval goes by the slower of the last two saves, so it stays at 4 until there have been two. And a save that
falls due in a resize waits for it, until it trails by 8. Over 20 simulated grows in dribs, that took the
median time until all were in use from 13.8 to 12.1 s. The half-size `grow` then stalled for 0.07 to 0.11 s.

**What did not help.**
- Huge pages for the copies. Touching 256 MiB took 0.6 s with them and 0.14 s without: the machine had given its free huge
  pages back to the host. `MADV_POPULATE_WRITE` took 0.13 s. Touching both pairs at the start would only move the cost out of the figure.
- Chunks half as large again, with 12 ms of queue. A save cost 1.3 and 1.7 s, and the switches dropped packets.
- Another malloc (mimalloc, preloaded), and, for the bare stencil, huge pages. Neither showed above the noise.
- Waking for a frame only once the rest of it has come (`SO_RCVLOWAT`). We guessed that a chunk woke its receiver
  many times. There were 6 to 17% fewer reads, and no superstep was shorter.
- We guessed that chunks were small. They are 90 KiB, which is 2.5 ms of that link. Larger ones would delay halos.
- We guessed that the copies between Protocol Buffers, frames and TLS were the cost. They are under a tenth of it.
- Reserving a frame's size when its header arrives. A test forbids it, rightly: a peer could claim 64 MiB with
  four bytes.

## 50 ms supersteps

The tiles of this small job are about 0.5 MiB, and their faces two thirds the size of the field that has a halo.
On 8 nodes with saves off, of a superstep of 57 ms (one run; MPI took 35 ms, of which its kernel 24):

| Kernel | Copying faces, and malloc | TCP and waking | Cipher | The rest of the protocol | Idle |
|---|---|---|---|---|---|
| 22 | 11 | 5 | 3 | 6 | 10 |

**The bottleneck is the memory bus.** One process runs these tiles, with no network, in 21 ms. Eight at once take 33 ms, about MPI's
time. So time saved in the protocol's thread, by the cipher or by dozing, reappeared in the kernel.

A small tile's margin is as large as its cells, and was fetched and written back in every superstep. Now the cells of an
overwritten field are copied to a buffer that stays in the cache, the halo is filled there, and the kernel writes into the tile's own
buffer. That took 57.5, 58.7 and 59.9 ms to 52.9, 52.6 and 54.6. It is done for buffers of up to 512 KiB, and does nothing for fields
that are swapped, as Kestrel's are. What is left over MPI is the protocol's thread, 10 ms, and 6 ms of waiting for the slowest node.

Larger tiles are the other remedy ([tiles.md](tiles.md)): `--tile 128,64,64` reached 67 to 71% before these changes. The runtime
cannot choose them by the number of nodes, since the answer depends on the tiling.

**Saves rest.** One save used to follow another, and still trailed by 10. Now they are a second apart for each 14 MB that a thread computes,
and 10 s at most. The price is that a crash costs this job 10 s and not 1.5. The size is a constant and not measured, since
a superstep's time says little in a program with several phases. Jobs of under 7 MB a thread save as often as before.

**Changed earlier: results are gathered.** The protocol's thread was woken after each tile, and sent each face by
itself. Now a compute thread with a backlog wakes it only after 2 ms. All time over kernel time fell from 2.9 to 2.3.

**What did not help:** 32 tiles queued ahead in place of 8 (58 and 62 ms, against 59 and 64), and prefetching
a field before its halo is filled. The time moved into the prefetch. Nor did 128 tiles ahead with results gathered for 8 ms
(54 and 60 ms, against 59 and 59), or huge pages for all of malloc (54 and 60, against 58 and 55).

## Nodes of 2 GiB

`large` goes from 8 nodes to 12 to 6, with 16 GiB of state. Live tiles, the last save's pair and the next one's are
five copies, and in the drain there are shadows and the leavers' copies too. That is why it needs over 100 GiB. It fits
in 125, with each node held to 12 GiB by `--memory`, and the six that remain spilling.

| Three runs each, on 32 cores | 8 to 12: stall, s | 12 to 6: stall, s | Released, s | Node-seconds lost |
|---|---|---|---|---|
| `cf08d2c`, the first in a fresh machine | 1.19, 0.19, 0.13 | 0.53, 0.38, 0.44 | 27.6, 26.3, 24.3 | 36-86, and 97-123 |
| `6bd082a`, memory written beforehand | 0.18, 0.19, 0.12 | 0.60, 1.14, 0.90 | 27.1, 24.9, 24.1 | 35-44, and 105-120 |
| `661f7ec` | 0.23, 0.13, 0.41 | 0.45, 0.72, 0.64 | 28.0, 26.4, 27.8 | 29-39, and 111-126 |
| `c506ad6`; the host took cores away in the first two | 1.23, 0.64, 0.15 | 3.36, 1.12, 0.80 | 62, 48, 28.0 | 40-103, and 118-232 |
| the same with one thread a node, one run | 0.16 | 0.19 | 24.9 | 33, and 111 |
| MPI, one run | 15.1 | 18.7 | 6.4 | 204, and 149 |

**The shrink's stall misses 0.5 s.** It falls in the superstep in which the last seeds cross and the save is pinned. We had
guessed that nodes waited too long, going by costs that were too high. Traces show no waiting: the survivors' threads
compute throughout, but each kernel takes 7.8 ms in place of 6.8. The machine is full. In the drain, 24 kernels and the copying
keep 26 to 29 of its 32 cores busy, and 31 at the peak. The superstep that they are compared with needs 13.

With one thread a node and less `work`, the bytes and the supersteps are the same, and at most 23 cores are busy. The stall was
then 0.19 s. That is one run, and not the scenario, so the miss stands. Nodes on separate machines should not have it.

A smaller stall could be had by letting shadows fall behind in that superstep. But a node cannot tell a full machine from costly
tiles, and the debt would be paid in the next one. We did not try it.

In two runs the machine's own host kept its cores waiting, for 850 and 430 s in all, against at most 50 in the others. The seeds
then came at half the rate. The first of those jobs ended before its release did. Stop, copy, resume has not been run at this size.

**Memory that a virtual machine has never touched is slow.** The host must find it first. That took 2.5 to 4 s
a GiB, against 0.45 s for an ordinary fault and 0.03 s to write the page again. Pinning 2 GiB into such memory
takes longer than a superstep. The small machines give idle memory back, so there every run pays. With a quarter of
the cores and the state, they stalled for 0.48 to 0.75 s in the grow and 0.46 to 1.04 s in the shrink.

**Removing spilled files held up supersteps.** On six nodes, a superstep now and then took 7 to 8 s in place of
4.8. A trace showed that a save's first two pins took 3 s each: they removed the thousands of files of the save that had
just been dropped. Having the housekeeper remove them too did nothing, as the next save began at once and got
there first. So we doubted the cause, and blamed the spilling itself, until the trace. Now a spill removes two
files and the housekeeper the rest. On two such nodes the longest superstep fell from 7.1 to 4.4 s.

**Left.** A keeper has two tiles at a time on their way from one source. With one source, tiles of 1 MiB and
2.3 Gbit/s, that fills half the link. We did not try more.
