# How many supersteps a newcomer sits through

**The problem.** 56 machines, whose supersteps take 19 to 26 s, get 200 more in dribs over 90 s, and one of the 56 crashes after 48 s. The slowest newcomer [waited 114 s](where-the-time-goes.md) for its first superstep as an owner.
The wire needs 7.5 s for one newcomer, and 27 s for all. We wanted 60 s.

**The result.** In the simulator the longest wait fell from 85 s to 69 with the crash, and from 51 s to 43 without. **So the 60 s are met only in the simulator, and there only without the crash, or with an early one.** The last section says what stands in the way.

## The scene

`bellows-story`, at a quarter of the size: 14 nodes with supersteps of 22 to 25 s, on 54 Mbit/s, get 50 more. A newcomer takes 4 to 8 s to join, and a few machines are up to a quarter slower.
To save time the job started on 14, and a patch told it of the 64. Two runs of the old code at full size waited 76 and 82 s, where the same two at a quarter waited 75 and 82.

One run says little: where the boundaries fall moves a wait by 20 s. So each figure is the mean of the longest wait over five runs, or ten where it says so, which begin at different points of a superstep. Differences of under 3 s are noise.

## What they waited for

At each boundary we had every newcomer count its shadows that were unseeded, unchecked or checked. Those that had waited longest mostly had all their seeds, and had had them for 10 s.

**A seed that is taken after its owner has run the tile has nothing to be compared with until the next superstep.** A newcomer must match on every tile, so one such seed in 27 costs it a whole superstep. They came about in four ways:

1. A wave that is planned in the middle of a superstep takes some tiles that have run.
2. The first newcomers got a fifteenth of the job, and so had no time to spare. For those, owners run the tiles *first*, on purpose, so that no debt arises.
3. When waves are planned again, an old newcomer gets a few new tiles.
4. After a rollback the superstep begins half a second before its wave is known.

So the usual newcomer sat through the rest of one superstep and all of the next, and an unlucky one through three.

On 256 machines there is a second cause, which the simulator hides: the owners' links are half idle. We found [one reason for that](bugs/one-late-superstep-slowed-a-whole-grow.md), but to mend it did not fill them.

## The choice

- **A wave takes only tiles that have yet to run.** An owner runs those that it keeps in rising order, so the coordinator can tell from the time. This holds for the first two thirds of a superstep of over 10 s, if the wave needs few of the tiles that are left.
- **A job that is growing back expects at least twice its owners, and looks four supersteps ahead.** The first newcomers then have time to spare, and fewer waves are planned again.

| Longest wait (s) | Before | After |
|---|--:|--:|
| A crash at 48 s; ten runs | 85 | 69 |
| The worst of those | 97 | 81 |
| A crash at 30 s | 79 | 56 |
| At 70 s | 87 | 75 |
| At 48 s, and silent | 96 | 86 |
| No crash | 51 | 43 |
| No crash, over 30 s | 49 | 48 |
| No crash, all at once | 63 | **66** |
| No crash, over 280 s | 56 | 49 |
| Only six come | 48 | 39 |
| Skewed costs, no crash | 52 | 52 |
| 32 to 64, with the crash | 54 | 41 |
| Supersteps of 45 s, with the crash | 137 | 97 |
| Supersteps of 9 s, with the crash | 65 | 65 |

No stall was over 1.5 s afterwards, but for 2.3 s in the supersteps of 45 s, as before. The first change alone took the crash's 86 s to 73, in five runs. The second was not measured alone. Without the crash it took the first's 49 s to 43.

The test is `Regrow.ThoseWhoCameBeforeACrashWorkOneSuperstepAfterIt`, which waits 54 s, and waited 78.

**The job itself gains little.** In most scenes it is within 4 s of where it was at the end, since a superstep lasts as long as the old node that is relieved last. With supersteps of 45 s it is 24 s further on.

**The cost.** If the nodes come over 280 s, the early ones' shares are too small for long, and the job ends 20 s behind. Looking only two supersteps ahead, that is 8 s, and the wait with the crash is about 4 s longer.

On paced real processes, with no time to join, the old code waited 79 s and the new 67 s. Those are one run each, of scenes that began differently, on a machine whose cores were all busy. Three more, two of them with ideas from below, waited 74 to 83 s, on cores so crowded that supersteps were 5 s late.

## Restoring straight onto the newcomers

A rollback goes back to the save's layout, so those that came after the save queue for seeds again. We built the other way: the working members with no copies fetch their own tiles from the save's holders, before the first superstep. Unchecked newcomers got nothing.

| With the crash at 48 s | Longest wait (s) | The job stands (s) | States seeded |
|---|--:|--:|--:|
| Neither | 85 | 0.5 | 1.04 |
| This alone; an early form, in five runs | 74 | | 0.84 |
| The choice above | 69 | 0.5 | 1.00 |
| Both | 57 | 11 to 12 | 0.74 |
| Both, in one run on real processes | 92 | 13 | |

**It was rejected.** The job is promised to step again 3 s after a crash, and from 7 nodes to 32 this stood for 20 s. The job was no further on at the end. And the real run lost. Only six newcomers had been committed when the crash came, so the superstep after the wait was hardly shorter.

## What else lost

Each is added to the choice above, in ten runs with the crash, where that alone waits 69 s.

| | Longest wait (s) |
|---|--:|
| Hold an era's first superstep until its wave is known | 69 |
| After a rollback, seed first those that have never worked | 66 |
| Trim waves in place, and never plan them again | 67 |
| Seed strictly by age, and run the youngest's tiles first | 69 |
| The first two, and split off whoever is ready, without the pause of 2 s near a boundary | 70 |
| All of these | 61 |

A newcomer is late if any one thing goes wrong, so each cure alone only uncovers the next. All together are seven more rules in the coordinator and the nodes, and one crowded run on real processes showed no gain from them: 83 s against 74.
For those that come all at once, seeding by age with splits brought half of them to work 8 s sooner, and the last 3 s sooner.

**To put seeds further ahead of a save** could not be judged. At 32 to 1 in place of 4 to 1, the simulated save still had over a quarter of the link. A simulated tile crosses as one chunk, which here outlasts the right of way. On 256 machines a save that was under way did keep the links for 28 s.

**Wrong guesses.** We expected the waves that are planned again to send many seeds twice. They hardly do: on 256 machines, 10,832 seeds crossed for 10,605 tiles after the rollback. It is the crash that doubles them.
We also trusted a test's figure of under 66 s. It counted a newcomer whose commit a loss had overtaken as in use at the next switch, and the true figure was 71 s.

## What stands in the way

A newcomer needs about 16 s to join, be seeded and match. It then waits for a boundary, up to 23 s. If the crash comes first, the next boundary is a whole superstep after the rollback, which is 25 s, and 10 s more if the crash is silent.
That makes 41 to 64 s, even if every seed is in time. To do better, the first superstep after a rollback must be shorter without the job standing. Newcomers that have matched would have to own tiles in a superstep while those are still crossing. That was not built.

**On 256 machines the changes gained nothing,** in one run each. The last newcomer was at work 179 s after the request, against 144. The owners were still [held to two seeds at once](bugs/one-late-superstep-slowed-a-whole-grow.md).
In both runs the tail was the coordinator, which sent a third to a half as many seeds as the other owners, and so kept the supersteps long. We suspect the same bound on what kernels may lose, but have not traced it.
In the second run a newcomer was then set aside as far behind, the last 17 were planned again, and they came behind a save.

All at once, the join and the wire take 40 s beside the halos, and over 50 s beside a save. The boundary comes on top.

The order of an owner's tiles is only a guess in two cases, where the first change gains less or nothing. At rest, border tiles go first. And with several threads, long kernels go by their cost. Only nodes of one thread were measured.
