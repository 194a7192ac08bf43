# Hundreds of nodes on a quiet machine

The first runs with hundreds of real processes on a quiet machine showed faults that small runs had hidden: healthy
connections timed out, and a trickle of requests for nodes kept restarting the same move. With 50 requests over 150 s the
last node left after 193 s; making later ones queue brought that to 79 s. The queue, the wider tree and the handling of large
records still stand. The settings for slow links belong to a way of sending tiles that has been replaced.

The scale suite had run once or never. We ran it on a quiet 32-core virtual machine. The lines are in
`journal/runs/scale.txt`, and the table is in `docs/scale.md`. Other figures here are single runs on a
shared machine, or simulated.

## Healthy connections timed out

`story` and `thousand` never finished. With no fault, connections broke every few seconds, and each break
was then a rollback. The same story ran cleanly on our own machine, which has a later kernel than 6.18.

Nodes now log why a link failed. It was always `ETIMEDOUT`, some in supersteps that had not been late, so
10 s cannot have passed without an acknowledgement. A link now watches its own unacknowledged bytes, and
`TCP_USER_TIMEOUT` is set out of reach. The next two runs had no break at all.

We guessed at a stale time stamp that the kernel keeps after a packet is dropped in the sender's own queue.
A small program written to show that did not, so the cause in the kernel is not known. Two later runs still
logged five timeouts between them. What was lost is now sent again, so they cost no rollback.

## The bulk lane on slow links

We expected its fixed constants to make saves crawl. They did not: on 32 to 64 nodes at 9 Mbit/s, saves
used about 70% of a link. The large runs were short of processor, and nearly all of it went to the
protocol's thread, on chunks of 4 KiB and their grants.

| Target delay, least chunk | Saved in 4 s, MiB | Processor, s | Drops |
|---|---|---|---|
| 5 ms, 4 KiB | 99 | 322 | 2,192 |
| 15 ms, 4 KiB | 104 | 238 | 3,682 |
| 15 ms, 8 KiB | 105 | 227 | 4,908 |
| 25 ms, 16 KiB | 104 | 229 | 11,977 |

The target is now the time of four least chunks, where that is over 5 ms. Links of 30 Mbit/s or more are
not affected. The crawl on separate machines, with their 60,000-byte packets, was not reproduced.

State and link rate were also halved in these scenarios, with the same number of tiles. `thousand` went
from 76% of the machine to 51%.

## Few tiles a node

In `story` a newcomer waited up to 38 s, and the job stalled 0.8 s for it. It has 15 tiles, and pulled 12 at
once. So each took two supersteps to cross, and arrived with a debt that it had no spare time to pay.
It now pulls only what the link carries in 1.2 s. In the simulator the longest wait went from 27 s to 19.
With 0.3 s the link stood idle: the dribs at 72 Mbit/s took 17 s for 13. And a wave slows the job by
0.3 s at most, since it has no deadline.

A crash seven supersteps after a doubling went back to the first 125 nodes, because a save had been ordered
between the commit and the switch. A save now waits for the switch.

## Streams of arrivals and signals

Planning waited until the record was settled, and each arrival unsettled it. Arrivals no longer count.
With 800 in 4 s the first wave begins after 1.65 s, where it took 2.7 (simulated). A handover must still wait
for them: without that, 14 seeds in 10,000 failed, and in those that we read the successor had taken the
ledger for a restored one.

Looking for the same flaw with SIGTERM showed a worse one. Each new leaver replaced the drain under way.
With 50 signals over 150 s that made 46 aborts, and the last release came after 193 s. Now a leaver whose deadline
is 10 s later than one in the drain is **queued**: it works on, and may even be given tiles. The queue is
called up when those before it have gone, or with 70 s or twice the estimate left. That made 3 aborts, and
the longest release took 79 s.

## The tree

The growth test failed with its 27 tiles a node. While a save runs, each hop can wait in two queues, so
latency follows the tree's depth: 2, 3 and 4 levels, which is as much as the logarithm allows.

| Children | Barrier on 27, 216 and 1,000 nodes (ms) | Growth (1.63 and 2.10 allowed) |
|---|---|---|
| 8 | 31, 48, 66 | 1.56, 2.15 |
| 16 | 20, 30, 58 | 1.53, 2.96 |
| 8, 11 and 14 | 31, 40, 55 | 1.28, 1.77 |

So the width now grows with the logarithm of the job. The busiest node's control messages grow with it, by
1.34 and 1.68. These are medians of eight supersteps, of which about half meet a save, so they are noisy.

At first the width followed the working members. That was a mistake. A commit then gave every node new
connections, and no superstep can end until they are made. Timing it showed 2.7 s for a commit on 1,000
nodes at 4.5 Mbit/s. The width now follows the number of tiles, which never changes. The same timing showed
3.7 s when 400 leavers were moved to the end of the tree. They now stay in place until the first one goes.

That did not meet the gate. In two runs afterwards the request stalled nothing, but the superstep of the
release stalled 0.6 s and **4.7 s**, where it had been 0.6 s in the one run before. So putting off the move
may have made the worst case worse. The doubling still stalled 1.0 and 1.3 s. The cure would be to keep the
old tree in use until the new one's connections are open. That was [built later](changing-the-tree.md).

The news itself is slow too. A delta of 15 to 27 kB goes to 11 children on each of three levels, which
is 1 to 1.6 s at 4.5 Mbit/s, and a commit late in a superstep makes it wait. The record does not scale down
with the state: at 25 Gbit/s the same bytes take under a millisecond.

## A record too long for etcd

With 2,400 nodes, 250,000 tiles and 400 leavers in mid-drain, the record takes 502 kB if the layout is
cubes of 27 tiles dealt out at random, 687 kB with cubes of 8, and 1,884 kB with single tiles. etcd takes
1,573 kB. A simulated job that had grown in 13 resizes reached 882 kB.

A tighter encoding would only have moved the limit. Instead whatever is past 1 MiB is put first, under keys
named by the value's hash, and the one swap then makes it count and deletes all older pieces.
