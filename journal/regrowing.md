# Growing back after a deep shrink

**The problem.** 50 nodes join 14 over 40 s. The wire needs 28 s, and a superstep takes 18. The slowest newcomer waited 136 s, and the superstep was then 9.7 s where 4 is even.

**The cause.** The first two to come were each given a sixteenth of the job, which is four times their final share. Their wave was the last to commit, and they were then the slowest nodes. Tiles in a wave could be given to nobody else.

**The choice.** Waves are planned again once there are a quarter more nodes than one of them was planned for, unless it has most of its seeds. Shadows that still go to the same node are kept. A fourfold growth takes about six such plans. **It stands.**

From the simulator, with the state of 64 nodes of 23 GB and one seed:

| | Longest wait (s) | Node-seconds lost | Superstep at the end (s) | The same on links of half the rate |
|---|--:|--:|--:|---|
| Before | 136 | 5,850 | 9.7 | 214; 9,310; 8.5 |
| Planned again at 1.15 times | 74 | 2,870 | 4.5 | 129; 5,510; 4.6 |
| At 1.25 | 74 | 2,890 | 4.8 | 148; 6,370; 4.4 |
| At 1.4 | 74 | 2,950 | 5.7 | 129; 5,450; 4.3 |

The 148 is one missed boundary. We took 1.25 so that dribs at the usual size, whose waves last 8 s, are left alone. With a crash at 20 s the wait is 89 s before and after, since a recovery also plans for all at once.
On the slower links that case went from 142 s to 130, against an aim of 111: a save that was under way kept over a third of the links.

On real processes (`bench/run.py regrow`, with the crash) the longest wait was 109 s, against an aim of 83, and the busiest node ended at 1.02 times even. That is one run, on a machine whose cores were all busy.

The cost is some twenty `resize_abort` events, and the seeds that are dropped.

**We had planned to cap a wave's size.** On paper that makes every large grant take two rounds, since nothing tells whether more nodes will follow. Trimming waves in place needs no aborts, but cannot take back what a wave has committed. Neither was built.

## Shares for the nodes that are still to come

**The problem.** With a crash in the middle, newcomers waited over 75 s. Planning again did not help the first ones: their shares took two supersteps to cross, so the crash found none at work, and afterwards all asked for too much at once.

**The choice,** which [now looks further ahead](a-newcomers-supersteps.md). While nodes keep arriving at a job whose supersteps take over 10 s, a newcomer gets its share among all who will be there two supersteps later, at the rate of the last 20 s, and at most the job's largest size. Three smaller rules hold for such supersteps too: owners compute a wave's tiles last, so that they can be checked at once; a ready newcomer does not wait 30 s for later ones; and ready waves commit together.

From the simulator: 64 nodes of 48 MiB on 54 Mbit/s shrink to 14, with supersteps of 21 s, and 50 come back. Each cell is the longest wait (s), and with no crash the node-seconds lost. One seed.

| | At once | Over 30 s | Over 90 s | And a crash at 30 s | at 48 s | at 62 s |
|---|---|---|---|--:|--:|--:|
| Before | 42; 2,120 | 44; 2,070 | 42; 2,320 | 77 | 77 | 80 |
| After | 42; 2,120 | 41; 1,410 | 39; 1,990 | 56 | 58 | **72** |

Another seed lost only 1,610 over 90 s before, so that gain is within the noise. With the crash at 62 s the stall is 2.7 s, where it was 2.1.

What each gains by itself, in a job that starts on 14 and is told of the 64: over 90 s, and with a crash at 48 s.

| | Longest wait (s) | Node-seconds lost | With the crash (s) |
|---|--:|--:|--:|
| None | 66 | 2,670 | 85 |
| Tiles last | 53 | 2,440 | 82 |
| No 30 s, and commits together | 66 | 2,440 | 85 |
| Final shares | 39 | 1,780 | 68 |
| All | 39 | 1,710 | 67 |

**The cost.** If the stream stops early, the shares are too small until the next balancing: after six newcomers the superstep took 19.3 s, and not 15.7.

**What lost.**

- Always to expect the largest size: 4,250 node-seconds against 1,850 when the 50 came over 300 s.
- To split those that came together: 57 s for 63 in one scene, but 61 for 42 in another.
- The same rule for short supersteps: beside drains with skewed costs, one seed in six met a drain that took 70 s to commit. A survivor that traded tiles could not pay its debt. That was not traced further.
- Slowing the newcomers in the plan was not enough: the planner's last stage filled them up again, by 45%. It now stops at their share.

## Balancing that never committed

With skewed costs the same scene took 130 to 240 s, and planning again did not help. The log showed why: the 14 nodes had never been balanced, and took 72 s a superstep where 19 is even.

The plan gave the slowest node a cheap tile, within an allowance of 0.7 s. But a boundary waits for shadows only up to the stall budget, less a margin for noise that grows with the superstep. At 72 s nothing is left, so that shadow never ran, and the resize neither committed nor aborted.
The planner now takes off the same margin. The job then takes 19 s a superstep, and the regrow takes 77 s, or 115 on the slower links. It ends at 7 s a superstep, and one round of balancing brings that to 4.
