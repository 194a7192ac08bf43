# Layouts: few bytes moved, and still compact

A resize should move as few bytes as possible, and yet leave each node a compact region, so that little halo crosses the
network. We grow regions tile by tile and then smooth them by annealing. After 100 random resizes that leaves 1.10 times the
halo of a fresh layout, where cutting along a space-filling curve left 1.86 times. This still stands. Many resizes of one or
two nodes each do worse, at up to 2.2 times.

All figures are from `planner-bench` (`bench/planner/`), on a busy 32-core virtual machine.

## The problem

An even load may move at most 1.1 times the least possible bytes. After 100 random resizes the halo
surface should be at most 1.5 times a fresh layout's. The two pull apart. In a shrink every survivor
must take some tiles, whether or not it touches a leaver, so islands appear.

## How much moves

This part was right at the first try. Tiles are dealt one at a time from the slowest node to the one
that would finish first. That gives each node a quota. With equal tiles it is the least possible, and
donors all end level, so none sends much more than the others.

## Which tiles move

Surface over a fresh layout's, as the mean of resizes 51 to 100, over 5 seeds. Leavers are random.
The first column is 4,096 tiles on 16 to 128 nodes, each resize to any size in that range.

| Design | Any size | Steps up to 16 | Steps up to 2 | 512 tiles, 2-16 nodes | 2-D |
|---|---|---|---|---|---|
| runs of a Z-order curve (commit "Plan owners along a space-filling curve") | 1.86 | 2.86 | 3.08 | 1.95 | 2.56 |
| regions grown tile by tile | 1.33 | 1.67 | 2.11 | 1.39 | 1.60 |
| the same, shedding islands first | 1.32 | 1.67 | 2.07 | 1.38 | 1.55 |
| grown, then annealed | 1.09 | 1.32 | 1.71 | 1.14 | 1.26 |
| annealed, shedding islands first | 1.09 | 1.32 | 1.80 | 1.14 | 1.25 |
| **as shipped** | **1.10** | **1.38** | **1.85** | **1.16** | **1.30** |

The curve takes 1 ms for 4,096 tiles, growing and annealing 15 to 25 ms. We chose the second.

We expected that a donor should give up its islands first, and wrote that. It made no difference: new
regions start from the most exposed tile, and that is an island anyway. It was removed.

The annealer lets a node's load stray against a spring, so tiles can pass along a chain of nodes. Its
constants hardly matter. Starting temperatures from 0.7 to 1.4 gave 1.11 to 1.08 in the first column.
Half the sweeps gave 1.10. Its first version broke the balance in waves, and a property test found
it: an old node that was left short may take only its own tiles back.

What ships is a little worse than the best row, for two reasons. Shape gets 7.5% more bytes, not 9%,
so that some are left for balancing tiles of unequal size. And the busiest link may get only 1% busier.
At 5%, a shrink from 64 to 14 sent 240 tiles to one survivor instead of 231, for a surface of 1.20
instead of 1.21. The deep shrink has no second to spare.

Fresh layouts are cut by recursive bisection and not annealed. Annealing them would save 4% of surface,
and raise the ratios above by as much.

## What is missed

After exactly 100 resizes to any size, the worst seed was at 1.28 to 1.43 in 3-D, and 1.65 in 2-D.
With steps of one or two nodes it was **1.66 to 2.22**. When one of 64 nodes leaves, its tiles go to
63 others, one each, and the allowance is four tiles. Only a resize made for shape alone could mend
that, and a balanced layout is meant to move nothing.

## Racks

A tile from another rack counts as one more face, and a region starts in its own rack if it can. With
old and new nodes in every rack, moves across racks fell from 82% to 11% for 64 to 117, and from 96%
to 22% for 128 to 78. Faces between racks have since been given more weight: see [uplinks.md](uplinks.md).

## Uneven loads

Tiles are sorted into bands of like cost, and each band is shared out by itself, costliest first. So
every node gets some costly tiles, and bytes stay as even as the balance lets them. Swaps of single
tiles finish the job. The yardstick is the greedy schedule, costliest tile first, which ignores bytes
and shape.

With 4,096 tiles the step time was within 2% of it. With 7 to 16 tiles a node, a wave left it up to 12%
above, because old nodes may not trade tiles in a wave. The next rebalance closed that gap. Where single
tiles are near a node's whole share, the fullest node still holds two or three times the mean bytes.

A plan that brings in no node and drains none must gain 4%, or it is dropped.

## Keepers

Each owner's tiles are cut into five pieces, and each piece goes to the allowed node with most to spare.
Through the runs above no owner had more than 8 keepers, and the fullest keeper held at most 4% more
than the fullest owner. It was 9% while keepers held on to old copies right up to their quota: a lone
newcomer's copies then had nowhere to go but on top. Now each gives up about one piece in a resize.

Copies cross racks all or not at all, since one tile with both copies in a rack loses the save with it.
They do so if no keeper gets more than 15% extra, or up to 4.5 shares where its memory allows; otherwise the job warns. 12 survivors in one rack must not all be kept by
2 in another. By the sizing formula, 2:1 uplinks double the time of a save and add nothing to the deep
shrink. At 8:1 a save takes 18 supersteps, so `Problem::keep_across_racks` can turn it off.

## Size

For 250,047 tiles and 2,400 nodes, owners and keepers together took at most 0.8 s. Through 100 resizes
they compressed to at most 314 KB. A problem of 24 tiles takes 30 microseconds.
