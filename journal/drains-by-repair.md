# Drains that move the kept cut, and a grow's turn

**The problem.** Every drain made a new save of the whole job, so to release one node of 32 sent all of the state once. The links need only carry that node's copies.

**The choice.** A drain moves the kept cut to its target layout if that brings the busiest node at most three quarters of a new cut's bytes. Otherwise it makes a new cut, as before.

**It stands,** for drains of up to about a quarter of the nodes. We had expected it to bring the mean release from 128 nodes to 78 down to 10 s. It does not: that drain still makes a new cut, and takes 14 s.

All figures are from the simulator, with 64 MiB a node on links of 72 Mbit/s, which are the target's proportions. Each is from one seed or a few.

## Small drains

| Last release | New cut | Kept cut moved, after each node's seeds | Kept cut moved, in the gaps between seeds |
|---|--:|--:|--:|
| 1 of 32 | 23 s, by the estimate | 11 to 14 s | not kept |
| 1 of 4 | not run | 19 s | 15 s |
| 8 of 32 | 28 s | 23 s | 25 to 29 s |
| 25 of 64 | 31 s | 33.7 s | not kept |

Filling the gaps wins where links are idle, and loses where they are not: copies that are on the wire delay the seeds, and later seeds mean a deeper debt. On thin links it also stalled a superstep by 0.93 s. So a node pulls copies only once it has its own seeds.

## The estimate

The estimate had to learn both kinds of drain. We recorded its inputs in the 178 scenes of its tests, and fitted its constants to them offline, which is far quicker than a run for each guess. So those tests are no longer independent of it, and no real machine has checked it.
The fit showed that a few leavers' seeds lose nothing to stragglers, and that a costly tile's debt counts twice. A new cut had hidden both, since its copies took longer than either. It also left [one case out of reach](bugs/sizing-does-not-know-of-costly-tiles.md).

## Why it fails in a drain of two fifths

| 128 to 78 | Mean release |
|---|--:|
| New cut | 14 s |
| Kept cut moved, with an equal share of the link | 12.9 s |
| In the gaps between seeds | 11 to 13.3 s |
| The same, with leavers taken in order | 13.8 s |

The mean gains a little, and the last release loses. A new cut gets a moving tile's first copy for nothing, since its shadow computes it. A cut from the past has to cross to the new owner as well as the seed, and a leaver holds two copies for each tile that it owns.
We had reckoned with the bytes in all, where the busiest link decides. That node had 61 tiles to pull, since the planner dealt all keepers afresh. Keeping the keepers that can stay brought it to 40 to 44, which is close to a new cut's.

A moved cut also does not renew the save. So it is not used when one is overdue.

What bounds this drain is that a leaver goes only once two nodes that stay have each of its tiles, and that seeds come first. To go below it, the seed itself would have to be the cut's copy.

## A grow that saves had starved

On 14 nodes with the state of 64, a save takes so long that one is always overdue. An overdue save went before the seeds, so the grow that would have made saves quick hardly moved.

Seeds now have the links for as long as the last save took, before an overdue save goes first. A save under way begins again once the job has doubled, since it is then done sooner.

In a regrow from 14 to 64 with one crash, at the target's size and 14 Gbit/s, the longest wait of a newcomer fell from 218 s to 148 s. That was measured with a turn of twice the save's time, which put more than three minutes at risk in another script. The turn that we kept is half as long, and was not measured in that scene.
The aim of 110 s is missed. The first waves are too large, and waves share the links equally, so that all end late where one could end early.

We also tried to queue a new leaver behind waves that were well on their way. It gained little, and was taken out.
