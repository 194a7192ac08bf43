# Uneven work after a loss

With uneven costs, supersteps were seconds slow after a recovery until a resize had mended the layout. There were two causes. A new
coordinator knew no costs, so a layout now carries those that it was planned with. And one survivor could be left with two costly tiles,
so keepers are now chosen, and tiles passed on, with those in mind. The worst superstep after a loss fell from 1.95 times the best
possible to 1.20. This still stands.

## Costs that were forgotten

They lived only in the coordinator's memory. A fall back to a checkpoint usually follows the loss of several nodes, and if the coordinator was
among them the tiles were dealt out by their size.

| Where to keep them | Why not, or why |
|---|---|
| Nodes report them with their copies | The lost nodes' tiles, which are the ones to place, would have none |
| In the checkpoint | No help to a recovery from memory, or to a successor that must plan a drain at once |
| In the layout | Chosen. Every coordinator starts from one, and no new message or file is needed |

A cost is one byte, a logarithm. An even job stores nothing. In the simulator, eight nodes with three costly regions lost their
coordinator: supersteps then took 6.1 s until a resize had ended, and now take 4.8 s at once, where 4.6 s is the best.

## A survivor with two shares

A lost tile goes to its keeper, which passes tiles of its own on to their keepers, one at a time, while that helps. With tiles that are most
of a node's share, it got stuck: passing on a costly tile makes the next node just as busy, until that one has passed on many cheap ones.

The table gives the superstep after a loss, over that of the best layout that moving tiles could give. Each node was lost in turn, in
several grids with three costly regions. These are the planner's figures, not timings.

| | 512 tiles on 24 nodes: 9 in 10, worst | 4,096 tiles on 200 nodes: worst |
|---|---|---|
| Before | 1.46, 1.95 | 1.55 |
| Costly tiles are spread first, as if there were no others | 1.20, 1.95 | 1.13 |
| The same, at three different thresholds | 1.17, 1.95 | 1.13 |
| And a costly tile's keeper must have cheap tiles to pass on | 1.15, 1.20 | 1.13 |

We first took the search to be too weak. But no search could mend the worst cases: there, nodes with one costly tile each kept only each other's.
