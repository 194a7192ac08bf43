# The deep shrink

The hardest resize takes 50 nodes of 64 at once, so that each survivor's link must carry nearly nine times its old share,
counting second copies. We start the save that frees the leavers as soon as the tiles have crossed, and let each leaver go as
its own data is safe. That released them in 74 s, where the links alone need 64 s. This still stands, and so does the miss:
stopping an MPI job and relaunching it wastes about a third as many node-seconds here, because it keeps no second copy. The
entry explains why no design that we tried closes that gap.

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

Real processes took 38 to 41 s even so, and now 19 to 22: see [estimates.md](estimates.md).

## After a crash in mid-move

The recovery first moved every second copy off the leavers. That sent 2 GiB over the very links that the
drain needed, and the leavers went at the deadline, with one copy. Leaving those copies where they are gives
101 s, with two.

When the dead node was the coordinator, its successor planned the drain before it knew any costs. With skew that left
one survivor with supersteps of 29 s in place of 22, and the release took 135 s. That run was also short of memory,
but the simulator showed the same stall of 7 s. Waiting for the costs would leave the links idle for a superstep. So
the drain begins blind, and is planned again if the costs show it to be uneven. The simulated stall is then 0.1 s.
The same variant with real processes then stalled 0.07 s, and took 108.

## What stays out of reach

**Strict stall is 14.5 s.** Survivors compute their shadows before the commit, so the superstep grows from
4 s to 18 s while the old layout is still in force. Letting shadows lag would hide it, but each superstep of
lag costs 14 s to make up. Handing tiles over a few at a time has no strict stall by definition, and loses
about as much: see [moving-tiles.md](moving-tiles.md).

**Checkpoint and relaunch loses fewer node-seconds:** 1,067 against our 2,900 or so, at full size. The rest of
this page is a second look at why.

## Is the relaunch modelled fairly?

It is kind. Its storage takes all 64 links at full speed, which for the real job is 800 GB/s, and it never
queues. It is harsh in one small way: survivors read back even the fifth of their data that they had. It is
near its own floor, which is 64 nodes writing for 7.8 s and 14 reading for 36 s, or 1,000 node-seconds.

All 64 are held while it writes. So each further 7.8 s of writing costs it 500, and it loses as much as we do
when storage takes a fifth of what the links can send: 170 GB/s. That is arithmetic, and was not run. We left the
baseline as it is. Some sites do have such storage, and a baseline should not be slowed until it loses.

## Floors

Take one node's state as the unit. It crosses a link in 7.8 s. The survivors' 14 links must take 50 units of
tiles and 64 of second copies. Both copies must be of *one* superstep, and that is what binds.

| Design | Leavers go after, on average | Least loss |
|---|---|---|
| One commit, and one save once the seeds have crossed (ours) | 28 + 8 + 14 s | 2,050 |
| One save at the request. Each leaver sends both copies of it, and goes; survivors replay from there | 28 s | 1,420 |
| Leavers work until they go, one by one, and the saves that this needs are free | 28 s | 650 |

The first row is 2,490 for the leavers, less 440 for the three supersteps that they speed up. The second gives up the
atomic commit, and nothing that leavers compute is of use to it. The third would win. We had argued that leavers
which go after half a minute must lose, and had forgotten that they can work. But its saves are not free: each group
that goes with newer state needs a whole save of its own, and the 80 s have room for less than half of one more on
the survivors' links.

We had also thought that releasing on the strength of a checkpoint could match the relaunch. It could not. Leavers
would still wait for the switch, at 36 s, and that alone loses 1,360. These are the designs that we thought of, and no proof.

## Draining in groups

The later groups were queued, so they took tiles and second copies from the first. Each group had its own commit
and save. These are 50 from 64 in the simulator, for three moments of a superstep. The code was thrown away.

| Groups | Node-seconds lost | Last release, s | Strict stall, s |
|---|---|---|---|
| 50 (shipped) | 3,010 to 3,140 | 80 to 82 | 14.5 |
| 32, then 18 | 1,970 to 2,050 | 108 to 110 | 10.3 |
| the same, the second begun at the first's switch | 2,100 to 2,200 | 106 to 108 | 10.2 |
| and with the first save kept on the 18, to spare the survivors' links | 2,620 to 2,760 | 102 to 103 | 10.1 |
| the same with 24, then 26 | 2,420 to 2,460 | 94 to 98 | 12.1 |
| the same with 24, 16, then 10 | 2,880 to 2,970 | 119 to 123 | 7.7 |

Two groups lose a third less, and stall no more. But they still lose nearly twice what the relaunch does. They
also miss the 80 s, and leave only 10 s of the 120 for a crash, which costs 20. So we did not keep them.

## Keepers in step

In the simulator the save was safe only 28 s after the seeds, since one keeper had most of the tiles that stay. Giving
every keeper a part of those, and of each leaver's, cut that to 12 s, and the loss by 8%. Real processes gained
nothing, so that was not kept either:

| | Size | Node-seconds lost | First release, s | Last, s |
|---|---|---|---|---|
| Shipped | 32 to 7 | 1,379 and 1,388 | 52 and 53 | 74 |
| Keepers in step | 32 to 7 | 1,361 and 1,398 | 48 | 78 |
| Shipped | 64 to 14 | 2,879 and 2,903 | 53 and 55 | 74 and 75 |
| In step, and pulling from six leavers at once, not three | 64 to 14 | 2,913 and 2,883 | 55 and 57 | 75 and 76 |

The likely reason is that a leaver has one link. To fill 14, at least 14 leavers must be sending, so they cannot go
strictly in turn. Ordering the leavers so that each owner's were spread evenly did nothing even in the simulator.

Of the 850 node-seconds between us and the first floor, 250 are the faces that share the links with the seeds. The
rest is the save: its leavers go 33 s after the seeds on average, where 22 s is the least.
