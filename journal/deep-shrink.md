# The deep shrink

Taking 50 nodes of 64 leaves each survivor to receive 229 MiB of seeds and 293 MiB of second copies. Its
link needs 64 s for that. The figures are single runs from 32 nodes to 7 on the testbed, paced by sleeps.

| Change | Released: first, last | Node-seconds lost |
|---|---|---|
| `baseline`, near enough | 75.9 s, 76.0 s | 1,649 |
| Ask for a face only if its tile was not seeded in time | 72.9 s, 73.4 s | 1,586 |
| Pace by one-way delay | 69.7 s, 72.5 s | 1,521 |
| Make the save safe first, and share the link fairly (two runs) | 61.2 s, 74.5 s and 66.2 s, 73.9 s | 1,432 and 1,480 |

## The save is half done for free

While a tile has a shadow, it is on two nodes already. So a save is ordered as soon as the seeds have
crossed, in mid-superstep, and for the target layout. Only the survivors' own tiles must cross before it is
*safe*. The keepers then pull the rest from the leavers, in one order, and each leaver goes when its tiles
have arrived. Waiting for the switch would have left the links idle for up to 18 s.

It did not work at first: all leavers went together at the end. We guessed a fault in the tally, and then in
the order of pulls. It was unfair sharing between flows, which [pacing.md](pacing.md) describes.

## Following cost a sixth of the seeding, and now an eighth

Forwarded faces were 46 MiB a survivor. Most were for a neighbour that was seeded seconds later. Holding
them back until the next cursor cut that to 33 MiB. The same trick made dribs worse (in use after 28 s, not
13 s), since those newcomers have no spare time to catch up in. It is used only where they have.

## Why half the leavers still went together

Each could have gone at any time from 46 s on, yet thirteen of 25 went at 67 s. The nodes' traces showed two causes.

**One keeper made the save safe 20 s after the others.** It had 195 of the survivors' own tiles to fetch, and one
transfer from a leaver ran beside them "to fill gaps". That one took half the link, since a leaver's link is idle and
a survivor's is not. It now starts only when the link is less than 85% full. The save was then safe at 46 s, and
nothing was gained: 1,429, 1,439 and 1,334 node-seconds, against 1,457.

**The commit missed a boundary, and the next was 18 s away.** A leaver is done with a superstep in 4 s. A seed taken
after that cannot be checked until the next one. Committing without those checks would be safe, since such a shadow
has replayed nothing, but then not every tile would have been tried on its new node. Instead a survivor says how long
it will hold the superstep anyway, and leavers put off their last tiles until they are seeded. In one run of each, side
by side, the first leaver went at 51 s instead of 67, and 1,318 node-seconds were lost instead of 1,454.

That did nothing for the lean site, whose seeds cross in 7 s. A survivor only knew that it would hold the superstep
once seeds had come, and by then the leavers had run some tiles. One such tile costs a whole superstep. So the wish
now goes out with the plan, a superstep ahead, and rests on what the superstep will take once all are seeded. Two
more causes of a missed boundary showed in the simulator. Unchecked shadows ran last, so the commit came 20 ms after
the barrier. And a debt of 0.13 s, which the barrier was about to absorb, counted as not ready. Seconds to release
25 of 32 at the lean site, in the simulator, by when in a superstep the request came:

| | 0.2 s | 1.6 s | 3.0 s | 3.7 s |
|---|---|---|---|---|
| holding back only once the survivor is busy | 25.5 | 40.2 | 38.2 | 33.2 |
| now | 25.0 | 22.1 | 21.3 | 21.2 |

Real processes still take 38 to 41 s: see [estimates.md](estimates.md).

## After a crash in mid-move

The recovery first moved every second copy off the leavers. That sent 2 GiB over the very links that the
drain needed, and the leavers went at the deadline, with one copy. Leaving those copies where they are gives
101 s, with two.

## What stays out of reach

**Strict stall is 14.5 s.** Survivors compute their shadows before the commit, so the superstep grows from
4 s to 18 s while the old layout is still in force. Letting shadows lag would hide it, but each superstep of
lag costs 14 s to make up. Handing tiles over a few at a time has no strict stall by definition, and loses
about as much: see [moving-tiles.md](moving-tiles.md).

**Checkpoint and relaunch loses fewer node-seconds,** given storage of unlimited speed. Its leavers write
over 50 links at once and go after 12 s, while the job stands still for 48 s. Ours must leave two copies
behind 14 links. Even with no other cost they would go after 32 s on average, which is more than the
relaunch loses in all. Only releasing on the strength of a checkpoint could match it.
