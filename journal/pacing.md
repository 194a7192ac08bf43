# Pacing the bulk lane

Tiles must fill a link without delaying the halos that each superstep waits for, and nobody tells Bellows how fast the link
is. We steered each transfer by the one-way delay of its pieces, which moved 27 MiB in a superstep of a possible 33, against
24 when steered by round trips. Delay is still the signal, but it no longer decides alone: on real links the halos' own
bursts made it starve the transfers, so they now [keep a share of the link](lanes.md) whatever the delay.

Unless it says otherwise, each figure is one run on the testbed at 72 Mbit/s, on an 8-core virtual machine,
with compute paced by sleeps. A link carries at most 8.15 MiB/s of payload, or 33 MiB a superstep.

## The problem

Seeds and saves must fill a link without filling its 20 ms queue, or halos and cursors are lost. Nobody
tells the runtime the link's rate, and the bottleneck may be a rack's uplink that other jobs share.

## What was tried

| Window steered by | Saved by a node in a superstep | Notes |
|---|---|---|
| The round trip of a grant, target 5 ms (`baseline`) | 24 MiB | The save trailed by up to 9 supersteps. |
| The same, target 10 ms | 24 MiB | Two to seven times the drops, and no release sooner. |
| One-way delay of the chunk, target 5 ms (shipped) | 27 MiB | It trails by 7. |

In a save every link is busy both ways, so a round trip crosses four queues, and 5 ms between them left each
empty too often. Raising the target was the obvious cure, and did nothing. Sizing chunks by all of a
receiver's windows came in at about the same time as the third row, and may have a small share in it.

## Unfair flows

A flow that begins behind a queue takes that for the empty path, and starves the older ones. It showed in
the deep shrink: logging each tile as it arrived gave windows of 2 to 4 KiB for the first leavers, beside
100 KiB for later ones. A new flow now assumes the queue that the receiver's other flows see, and the oldest
transfer tolerates half as much delay again.

Giving priority by a lower target delay alone failed for that purpose: the shares followed the error in each
flow's base delay, not the targets. Where order matters it is now enforced by counting transfers.

## Behind 8:1 uplinks

32 to 64 nodes, with another job taking 30% of each uplink. Two uplinks have 96 MiB a superstep to spare.

| Design | Result |
|---|---|
| All newcomers at once, and a slowest rate of 100 KB/s a flow | One superstep of 52 s. A rack's flows at their slowest filled the uplink, and TCP backed off. |
| A slowest rate of 14 KB/s | Following took 36 MiB a superstep after a tenth of the seeds. One superstep of 8 to 10 s. |
| A rack's newcomers seed in turns (`e401d10`) | Following grows evenly, from 10 to 48 MiB. Not quite done after 160 s. No stall with CUBIC and saves within racks; one superstep of 10 s with BBR and saves across them. |

The bottleneck is following itself. At the end, faces take half of the spare uplink, and old halos some
more, so seeds get a sixth. That is an effect of scaling down: a 32 MiB node's faces are 5% of its state,
and a 12 GB node's would be about 0.6%. Turns were replaced by waves: see [uplinks.md](uplinks.md).

## Who goes first

At first a sender only refused to *start* a less urgent tile. Up to twelve saves were still in flight when
a grow began, and a crawling newcomer could hold saves off for ever. Now less urgent chunks wait, but only
while the urgent ones use a quarter of what the link is known to carry. No gain in a doubling was measured:
its newcomers were in use after 7.0 s before, and 7.2 s after.

## The estimate

The rate behind `release`'s estimate was first each receiver's mean. That gave 104 s for a 76 s drain, and
151 s behind 2:1 uplinks, since it measured the neighbours' saves. It is now each receiver's best half
second: 89 s for 74 s.
