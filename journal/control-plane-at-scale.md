# The control plane at 2,400 nodes

The protocol was written on a dozen nodes and must coordinate 2,400. We simulated that size, timed the coordinator's real
code, and moved or batched whatever grew with the job. For example, 256 nodes joining made 349 requests to etcd, and
afterwards 37. The entry also tells how the model that the SPIN checker searches was made small enough to finish. This still
stands.

**Problem.** The protocol was written on a dozen nodes. We played the target's stories in the
simulator at up to 2,400 nodes and 250,000 tiles, and timed the real calls on the coordinator and on
one node in a hundred. The machine was overloaded, so the times are rough. [docs/scale.md](../docs/scale.md) has the results.

**Fitting it in one process.** Each node parses the whole record, a few megabytes in memory. Nodes
that share a `NewsReader` now parse each version once between them; the timed ones keep their own.
A run takes 2 GB. We expected memory to be the limit. It was time: about 40 s a superstep, nearly
all cache misses, with no one function to blame.

**What we found, and what changed.**

| Seen | Cause | Change | After |
|---|---|---|---|
| 349 etcd requests for 256 joins | each joiner read the record, and joins were written as they came | a first try uses the history's head; writes of the roster alone are 0.1 ms a member apart | 37; and 14 for 1,200 joins |
| coordinator 78% busy in a reclaim from 469 | every batch of reports set off a review of every member | such reviews are 20 us a member apart | 45% there; 72% at 2,400 |
| calls of 10 ms at rest with 26,000 tiles | the cost model ran on the protocol's thread | it runs in the planner's pool (`Prices`) | 1 to 2 ms; 4 ms with 250,000 |
| 10.9 MB of control traffic at the coordinator in the deep shrink | a node's tile costs rode on all its later reports | they are dropped after 2 s | 1.6 MB |
| a newcomer waited 81 s for tiles | a crash rolled back to a save from before 109 newcomers, which stayed working members with no tiles; only a rebalance would use them, and none starts while waves run | they become newcomers again | 21 s |
| a stall of 0.48 s from 128 to 78; 0.55 s on the testbed | the plan traded tiles among survivors for shape, and they computed both lots | a drain moves only the leavers' tiles | 0.08 s |

The last has a price. After 100 random resizes, halo traffic is 1.06 times a fresh layout's, where
it was 0.99. The worst stall of those 100 fell from 0.16 s to 0.015 s.

Two more changes came from reading, and were not measured alone. News is relayed as it came, not
compressed again at each level. Censuses are spaced in proportion to the node count beyond 256.

**Wrong guesses.**
- We expected the scans of the member list, and each node's pass over all tiles at a save, to need
  an index. With reviews spaced out, an ordinary node's longest call at rest is 3 ms. They stay.
- The first grow at 6 TB stalled for 1 s and took 6.5 s to start. We had given a whole node the copying
  speed of one thread, 5 GB/s, with tiles of 830 MB. The model now assumes 20 GB/s.
- The growth test failed twice at first. One failure was its median latency, which flipped with
  whether a save was in the queues; its saves now end within a superstep. The other was the layout's
  first census, which is linear, and is now counted as a cost of the start. With a census planted in
  every superstep the test fails, by a factor of 4.6 on 1,000 nodes.

**Still open.** In a recovery at full size, one call on the coordinator took 0.3 s. Supersteps are
stopped then anyway. In a resize the longest was 0.16 s, which can land on a barrier.

## The SPIN model

The first version let every node lag by any distance and crash at any time. It had not finished
after 100 s. With one straggler, and a loss but no election, it had 2.7 million states. Two changes
made that 235,000. A crash is just an eviction of a node that takes no further step. State that
nothing will read again is cleared. The model found no bug in the protocol. The planted swap without
a compare broke only progress until the model also had a loss: a successor cannot recover without
either hearing from the old coordinator or evicting it.
