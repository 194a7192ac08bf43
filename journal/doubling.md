# A doubling, second by second

Doubling a job needs 3.9 s on the wire, yet the new nodes could wait 10.2 s for work. This entry accounts for each second.
Most of the rest was waiting for the current superstep to end, so we let tiles that were not moving start on the next one
early, which brought the worst case to about 8.5 s. That *head start* no longer stands: it was removed as too intricate for a
second or two of gain. Giving costly tiles to the newcomers, at the end of the entry, does.

Figures are for 32 to 64 nodes at once, on the testbed on an 8-core virtual machine, paced by sleeps, with 40 to 50%
of the cores busy. 64 to 128 does not fit in that machine's memory. Each figure is one run. Every digest was exact.

## The problem

The wire's floor is 3.9 s, but a doubling was committed 6.2 s after the grant, and then waited for a boundary. At the
worst moment of a 4 s superstep that came to 10.2 s, against an aim of 10. Each second costs a node-second for each
newcomer. The nodes' traces account for the 6.2 s:

| Until | s | Why |
|---|--:|---|
| The last node has joined | 0.34 | The driver needs 0.2 s to start them all. |
| The plan is in the ledger | 0.52 | 0.15 s of waiting for more newcomers. Planning takes 0.01 s. |
| The first bytes come | 0.55 to 0.8 | About 300 new connections. |
| The last seed has come | 5.3 to 5.7 | An old node sends 32 MiB of seeds, 3 of faces for shadows, and 3 of its own halos. Its link is full. |
| Every shadow is checked | 6.15 | The last seeds let all their neighbours replay, one after another. |
| The commit | 6.16 | |

We had expected slack in the windows. There is none: the floor leaves out 6 MiB of faces and halos, which are 0.75 s.
Only the last 0.45 s and the wait of 0.15 s could be removed at all. The wait for the boundary is far larger than either.

## Options

| | Outcome |
|---|---|
| Gather newcomers for a shorter time | 0.1 s at most, and a wave that splits in two costs more. Not built. |
| Ask for the faces of the last seeds, rather than wait for them | 0.2 to 0.3 s. Shipped, but see below. |
| Hold the barrier until the wave is ready | A stall. The aim allows 0.2 s. Not built. |
| End the superstep, and wait before the next | Free if the wave commits, since the next superstep is 2 s shorter. A stall if a newcomer dies. |
| The same, while the tiles that stay have a head start (shipped) | Free either way. |
| Switch in the middle of a superstep | The owner must compute each tile once for the check, so it would gain little more. It also gives up one layout for a superstep. Not built. |

The head start helps only if no shadow needs another superstep of its owner to be checked. So what counts now is when
the last seed is *pulled*, not when it comes. A newcomer with time to spare therefore pulls 1.5 s ahead.

## What it gave

| First boundary after the grant, s | 0.3 | 1.0 | 1.5 | 1.9 | 2.5 | 2.9 | 3.5 | 4.0 |
|---|---|---|---|---|---|---|---|---|
| In use before, at full size on a larger machine, s | 8.6 | | | 10.1 | | 7.1 | | |
| In use at `35f412e`, s | 8.5 | 6.3 | 6.0 | 6.1 | 6.6 | 7.0 | 7.6 | 8.2 |
| Node-seconds lost | 270 | 242 | 202 | 201 | 208 | 221 | 239 | 258 |

No stall was above 0.07 s. Without a working head start, the moments 1.0 and 1.9 had lost 291 and 327.

The commit is no sooner than it was: 5.8 to 6.5 s. The worst moment lies between the first two columns, where the second
boundary comes just before the last pull. It was not looked for, but should be at most 9.2 s.

At `329cebf`, with three moments for each doubling:

| | Stall, s | In use or released, s | Node-seconds lost |
|---|---|---|---|
| Doubling with CUBIC and a known link rate | 0.03 | 6.9, 8.5, 6.0 | 218, 271, 191 |
| Doubling with skew | 0.11 | 7.1, 8.8, 6.1 | 229, 286, 197 |
| Doubling behind 2:1 uplinks, one run; it was 15 or 19 s | 0.01 | 14.9 | 471 |
| Dribs, and in brackets `661f7ec` | 0 (0) | 12.1 (12.1) | 298 (299) |
| 25 back from 64 | 0.18 | 14.9 | 304 |
| 25 back from 32 | 0 | 74.8 | 1,388 |

Earlier runs had stalled 0.24 s with CUBIC and 0.6 to 0.75 s with skew. We could not repeat either on `661f7ec`, where three runs
gave 0.10 to 0.16. The CUBIC runs had a jitter of 0.4 s at rest, so theirs was probably the machine. For skew we suspect the pace that
late newcomers were given because they could not count on their spare time, but that is not shown.

## What went wrong on the way

- **The first head start ran out, with every shadow checked.** A newcomer counted on its spare time only if no pace was
  set, and the brake sets one of 0.07 s in every resize. So no newcomer had ever counted on it after its first
  superstep. That run did show a failed head start to be free: its superstep took 4.07 s, like the others.
- **Pulling ahead lengthened the checks** from 0.45 to 0.8 s, since all sources now finish together. Asking for the last
  seeds' faces took that back. Asking for those of the next superstep too doubled the cost, for nothing.
- **A boundary that came while the windows were opening** met a gloomy forecast. A few owners computed before they seeded,
  31 tiles of 1,455 could not be checked, and the run took 9.2 s. Those with time to spare now forecast nothing for 1.2 s.
- **With several threads and long kernels a head start is not free.** It changes the order of the tiles, which can cost a
  whole kernel. A simulated job with 2 s kernels stalled 2.8 s, we think for that reason. Such a node now declines it, so a
  site whose nodes have about as many threads as tiles gains nothing.

## Skewed cost

With three regions 10 to 40 times as costly, the doubling took 11.5 and 11.7 s. We suspected the checks of the costly
tiles. But the traces showed last seeds at 7.3 s, and newcomers' links half idle: a few old nodes had far more to send.

Costly tiles are shared out first, and a move had to gain something. With fewer such tiles than nodes, none ever moved. An old
node that kept one had to send cheap tiles in its place, up to 1.5 times a share. The odd costly tile now goes to the newcomer.

| In the planner alone, five grids | Most sent by one node, in shares | All that moves |
|---|---|---|
| Before | 1.19 to 1.54 | 0.89 to 1.31 |
| Now | 1.07 to 1.31 | 0.65 to 0.82 |

The superstep is the same. The fullest node holds as much as before in three grids, and up to 12% more in the others.
A tile that is longer than a fair share stays where it is, or its newcomer would have no time to catch up.
With CUBIC too, three runs took 7.2, 8.9 and 6.4 s. One of the seven skewed runs since was followed by a round of balancing,
which moved a sixth as much again and made two supersteps 0.7 s longer than those on the new nodes should be.
