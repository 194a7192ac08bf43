# A crash in a deep reclaim: restore without the leavers

**The problem.** 50 nodes of 64 go in 75 s. We killed a survivor at nine moments of that, in the simulator. From the 30th second on, every run reached the deadline, where leavers go on the strength of the disk.
So did a crash at 72 s, four seconds before the end.

**The cause.** A rollback drops every shadow. The tiles came to life on the leavers again, and a second drain sent them as seeds, and then made a whole new cut. Even a few tiles on leavers cost that cut.

**The choice.** If a drain would leave less than a third of the notice in hand, the recovery's layout does without the leavers. Survivors fetch the saved tiles, and bring those to life. No seed, shadow or new cut is needed. **It stands.**

The figures are seconds to the last release, with 23 GB a node at 25 Gbit/s, 1,728 tiles and one seed. 119 is the deadline.

| Crash at | 3 | 12 | 21 | 30 | 39 | 48 | 57 | 66 | 72 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 91 | 102 | 109 | 119 | 119 | 119 | 119 | 119 | 119 |
| Owners fetch; keepers repair from the owners | 91 | 93 | 106 | 112 | 119 | 119 | 108 | 97 | 96 |
| Keepers pull from the leavers, one leaver after another | | | 107 | 116 | 119 | 119 | 108 | 97 | 97 |
| Keepers pull from all leavers at once | | | 86 | 95 | 105 | 113 | 96 | 95 | 96 |
| And each keeper has an even share of the tiles that do not move | | | | | | 84 | 84 | | |

**We expected the first change to be enough.** It fetched at the link's rate, but the repair then took 54 s where the wire needs 38. Thirteen nodes that all send and receive kept their links two thirds full.
Taking the leavers in order was no better: the last few had to serve everybody. With all of them as sources, every keeper finished within a second of the others.

## The window

A crash now costs 65 s from its moment, until the drain's own cut has two copies. After that it costs about 30. So the worst moment is just before that cut counts.

It counted at 55 s, though only a fifth of the state has to cross for that. Keepers had 11 to 73 of those tiles each, since an owner's pieces were cut with no regard to which tiles move. Dealt evenly, the cut counts at the switch, 48 s.
That also brought the release without a crash from 77 s to 71, and the node-seconds lost from 2,960 to 2,780.

The worst case is thus 113 s with even costs and 117 with skewed ones, against an aim of 110. With supersteps of 0.5 s and only 8 tiles a node, it still reaches the deadline.
What bounds it is 102 shares on 13 links, which is 61 s, after a window of the seeds' 29 s and one superstep of 18.

On real processes (`bench/run.py deep-crash-late`: 64 nodes on shaped links, a crash at 35 s), the last leaver went after 107 s, with two copies. That is one run, on a machine whose cores were all busy.

## What was not built

**Copies first, and then seeds in slices,** would make a crash nearly free, and a model has it lose half as many node-seconds. But it brings 150 shares to the survivors where a new cut brings 114. That is 84 s on the wire, and 98 to 110 with the last superstep.
So every deep reclaim would use the margin that only a crash at the worst moment uses now, to save what the job computes in 20 s. This is arithmetic.

**Going back to a cut that has one copy of each tile** would not shorten the window. What it lacks until then is just the second copies of the survivors' own tiles.

## If the fetch is slow

While tiles are fetched, nothing writes the save to disk. So a recovery fetches only if both copies should be in time, and gives up after twice its estimate. The tiles then come to life where they lie, which includes those that have come.
