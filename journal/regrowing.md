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

## Balancing that never committed

With skewed costs the same scene took 130 to 240 s, and planning again did not help. The log showed why: the 14 nodes had never been balanced, and took 72 s a superstep where 19 is even.

The plan gave the slowest node a cheap tile, within an allowance of 0.7 s. But a boundary waits for shadows only up to the stall budget, less a margin for noise that grows with the superstep. At 72 s nothing is left, so that shadow never ran, and the resize neither committed nor aborted.
The planner now takes off the same margin. The job then takes 19 s a superstep, and the regrow takes 77 s, or 115 on the slower links. It ends at 7 s a superstep, and one round of balancing brings that to 4.
