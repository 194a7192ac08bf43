# Telling costly tiles from slow nodes, through noise

To share out work evenly, the planner must tell a costly tile from a slow node, using timings that are noisy. We compare
medians of logarithms, and treat any difference within the noise as none. On an even load with noisy timings, that cut
needless resizes from 7 in 17 rounds to 0.05. This still stands. Its weakness is that on noisy machines a costly region takes
more than three rounds to balance.

## The problem

A census gives each tile's time on its node, which is the tile's cost over the node's speed. An even
load must be planned as even. A node at half speed, or a region ten times as costly, must be seen at
once. And plans must not chase noise.

The test is a closed loop (`tests/unit/plan/closed_loop.hpp`): measure a job whose true costs are known,
plan from the measurements, and repeat. The noise is made up. *Paced* is 2%. *Shared cores* is 20% for
each tile and 7% for each node, with 2% of the readings two to five times too long.

## The choice

Work in logarithms, with medians. A factor of up to 3.3 on all of a node's tiles is the node's. More
is the tiles', until they move and show otherwise. Anything within the noise is shown as exactly even.

## What failed

Paced jobs settled in one round from the start. Shared cores did not. The figures are resizes in rounds
4 to 20, for 4,096 tiles on 64 nodes, as the mean of 20 runs.

| Version | Even | A third of the nodes slow | Regions and slow nodes |
|---|---|---|---|
| believe a surprise that comes twice, or on two neighbours | 7.1 | 9.5 | 9.7 |
| ask for more evidence when it is noisy; show like nodes as one kind | 0.75 | 0.9 | 5.5 |
| believe a lone 6-fold tile only the second time; plans must gain 4%, not 3% | 1.2 | 0.65 | 3.4 |
| the first time must have been 6-fold too; clip small outliers | 0.05 | 0.1 | 2.9 |

With 4,096 tiles, a 2% outlier strikes the same tile twice in a row in most censuses. For the third
row's 1.2, we blamed pairs of neighbouring outliers and fixed that, and nothing changed. Printing the
costs showed single tiles: a small outlier followed by a large one had counted as a repeat.

## Where it stands

The worst true step time of 20 runs, over that of a greedy schedule that knows the true costs:

| Load | Paced, after 1 round | Shared cores, after 1 | after 3 | after 20 |
|---|---|---|---|---|
| even | 1.00 | 1.00 | 1.00 | 1.02 |
| slow nodes | 1.00 | 1.03 | 1.03 | 1.03 |
| regions and slow nodes | 1.01 | 1.32 | 1.15 | 1.08 |

So on shared cores, costly regions take more than three rounds to come within 10%: an outlier on a
costly tile at the first census cannot be told from its cost. A node at a tenth of the speed is first
taken for costly tiles, and is found out in the second round.
