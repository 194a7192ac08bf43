# Where a stream's time goes

The scene is that of [streams of reclaims](streams-of-reclaims.md): 64 paced Kestrel nodes with `--skew` on links of 9 Mbit/s, 48 of them preemptible. One goes every 10 s with 30 s of notice, once eight go together, and one crashes.
All figures are from real processes, with `--trace` on every node. Two or three runs shared seven cores of a machine whose load was 30 to 120.

## Before: fbab8264

Per cent of the node-seconds held, in three runs. Each kernel's span in the traces was put to its superstep. A tile's cost is the median of its spans.

| | Run 1 | Run 2 | Run 3 | The limit |
|---|--:|--:|--:|--:|
| **Useful** | **39.5** | **39.2** | **39.6** | **85** |
| Supersteps that a rollback undid | 28.1 | 37.7 | 38.5 | 7.5 |
| Recovering, with the superstep that the loss broke off | 10.9 | 10.7 | 9.7 | 0.7 |
| Waiting for the node with the most work | 11.0 | 6.5 | 7.6 | 2 |
| Spot checks, and waiting for them | 5.8 | 0.9 | 1.3 | 0.1 |
| Waiting for faces, shadows or the barrier | 1.9 | 2.6 | 1.5 | 0 |
| Shadows, and nodes with no tiles | 2.8 | 2.3 | 1.8 | 4.5 |
| Nodes killed despite their notice | 7 | 6 | 5 | 0 |
| The longest time between saves (s) | 246 | 137 | 197 | 30 |

**The limit.** A newcomer earns nothing for the 15 s that its seeds and their check take, and its leaver computes the same tiles meanwhile. With 67 of them that is 2.8%, and starting and leaving add 1.7%.
The 16 stable nodes must take in all that the others own, which is 30 s a save, so the crash undoes 45 s on average. The planner leaves a layout alone that is within 2% of even.

Single releases, in seconds from the notice. Each cell has the three runs.

| Phase | Median | 90% | Slowest | The limit |
|---|---|---|---|--:|
| The first seed has come | 1.1, 1.2, 1.7 | 2.5, 3.8, 3.1 | 8, 18, 4 | 0.3 |
| The last seed has come | 14.8, 16.4, 14.8 | 20.2, 19.0, 16.9 | 22, 24, 21 | 10 |
| The commit | 17.7, 17.8, 16.7 | 24.0, 21.9, 21.6 | 27, 28, 25 | 12.5 |
| The switch | 20.4, 21.8, 21.1 | 25.4, 28.0, 26.9 | 30, 30, 28 | 12.5 |
| The process has gone | 23.2, 23.3, 25.2 | 29.0, 29.5, 28.3 | killed | 13 |

Releases that a rollback broke into are left out. The limit is 41 tiles at the 0.9 MB/s that faces and headers leave of a link, and half a superstep.

**Machines mostly worked in vain.** Kills and stale saves cost half of the time, and imbalance a tenth. So the work went to leavers' time first, and to saves second.

**Why the late ones were late.** Of the 18, 13 still computed their tiles in their last 6 s, though their seeds had come after 10 to 22 s. We traced five of them, and those of later runs:

- The drain was committed in time, but not all nodes had heard of it by the boundary, and the next was 5 to 7 s later.
- A costly tile went in a second round, or its taker could not catch up.
- A spot check made one superstep 9 to 14 s long.
- Others were due within 15 s of an earlier kill, and waited for its recovery.

## Why the simulator was kind

It gave 77% with none killed. With `"link_mbit": 7.5` and `"latency_s": 0.02` it gave 26% with 10 killed, though by then a boundary waited for news.

- **Its links have more room.** The story had half of Kestrel's faces and no packet headers. A real leaver sends 3.2 tiles a second, or 0.73 MB/s of the link's 1.125.
  A leaver that is asked for early in a save sends its tiles twice, so 43 tiles are the most that 30 s allow. Leavers had 45 to 50, so the real scene lay just over a cliff, and the simulated one just short of it.
- **Its news is instant.** Real news of a commit took 0.1 to 0.3 s in the median, and up to 8 s. In later runs the stable nodes, which are the tree's inner nodes, dropped 2 to 12% of their packets, and each new tree needs new connections. A crowded processor makes it worse.
- **It has no spot checks,** so its costs are exact.

## After: the target is still missed

**No run had both no kill and 70%.** None was made on a quiet machine. The final code ran beside the whole test suite, which took the processors and at times stalled the disk for 20 to 30 s.
Run A is of a little earlier code, which lacked the fix for [leavers with no tiles](bugs/a-leaver-with-no-tiles-was-killed.md). The final runs decided an exposed release 2 s before its deadline, which has since gone back to 1 s. The script checks no digest.

| | 2ff7653a | Run A | Final 1 | Final 2 | Final 3 |
|---|--:|--:|--:|--:|--:|
| The machine's load, in the median, on 32 cores | 308 | 72 | 305 | 308 | 108 |
| **Useful** | **-4** | **61.4** | **53.5** | **53.0** | **63.3** |
| Supersteps that a rollback undid | all | 9.3 | 10.6 | 10.1 | 7.7 |
| Recovering | 12.8 | 3.8 | 5.3 | 7.6 | 3.6 |
| Waiting for the node with the most work | | 11.2 | 14.2 | 12.4 | 10.9 |
| Spot checks and kernels that overran, and waiting for them | | 1.5 | 4.0 | 3.3 | 1.8 |
| Waiting for faces, shadows, news or the barrier | | 8.8 | 8.1 | 9.8 | 9.2 |
| Shadows, and nodes with no tiles | | 4.0 | 4.3 | 3.8 | 3.7 |
| Nodes killed despite their notice | 17 | 4 | 11 | 12 | 1 |
| Rollbacks, with the crash's | 14 | 3 | 3 | 4 | 2 |
| The longest time between saves (s) | 326 | 62 | 80 | 86 | 75 |
| A release's last seed: median, 90% (s) | | 12.3, 16.8 | 13.9, 18.9 | 12.0, 16.9 | 12.3, 16.1 |
| Its switch | | 17.1, 23.9 | 21.5, 28.6 | 19.4, 25.2 | 18.5, 24.7 |
| Its exit | | 24.5, 29.5 | 27.0, 30.1 | 23.5, 30.1 | 24.1, 28.4 |

In Final 1 and 2, six and seven of the kills were the burst's leavers, who were released in their last half second or just after it. Those two had three to four times the load of the runs before the changes. Only Final 3 had a load like theirs.
One other scene ran on the final code: 32 nodes with an even load, a request every 17 s, for 306 s. It gave 72% with none killed, at a load of 290.

### What each change gained

Whole runs differ too much to tell changes apart, so each is shown by the figure that it acts on.

| Change | Before | After |
|---|---|---|
| [Checks are no part of a tile's cost](bugs/a-spot-check-counted-as-a-tiles-cost.md) | 4.7 to 5.5 s a superstep at rest | 4.1 to 4.3 s |
| [Checks are priced by the tile](bugs/spot-checks-tripled-a-superstep.md) | Supersteps of 9 to 14 s at 8, 13, 32 and 34 | None. Those at 4, 16 and 64 remain |
| [Light preemptible nodes](light-preemptible-nodes.md) | The last seed at 15 s, and saves of 45 s | 12.5 s, and 30 to 38 s |
| [A boundary waits for a commit's news](bugs/a-committed-drain-missed-its-boundary.md) | 3 to 4.5 s from the median commit to the median switch | 2.2 s in run A |
| [One round, and a shadow that can catch up](bugs/a-costly-tile-made-its-leaver-late.md) | A kill in the first minute of four runs in four | None in eight |
| [Moving copies hold up no save](bugs/moving-copies-held-up-the-next-save.md) | Up to a minute with no save under way | 3 to 12 s |
| [Idle preemptible nodes get costly tiles](bugs/balancing-misjudged-preemptible-nodes.md) | 4.9 s a superstep, by the plan | 4.5 s, from the same inputs |

The simulated story of `Stream.OnTightLinksWithSlowNewsNobodyIsKilled` went from -23% with 3 killed to 75% with none. **Where nobody was killed before, the changes cost 3 to 8 points** in two simulated scenes, since supersteps now wait for leavers.

**What failed.** We gave balancing beside drains the urgency of a drain, because its seeds trickled behind a save for up to 45 s. Two real half runs were no quicker, and a simulated one made half as many saves.

### What stands in the way

1. **A costly tile with no newcomer to take it,** 11 to 14%. Its taker needs 6.5 s a superstep until it has sent 35 cheap tiles away. That takes 15 to 55 s, and only one balancing runs at a time. It holds for the first minute, and again after the burst and the crash.
2. **Slow news,** 8 to 10%, and most kills. One in ten new layouts took over 3.5 s to reach all nodes, also with half of our cores idle. The tree and the ledger's connection share the stable nodes' links, whose queues overflow in a save.
3. **The crash,** about 9%. Saves take 35 to 60 s, so this is near its limit while all copies go to 16 links.
4. **Copies that leave late.** A leaver's last copies often take 10 s after its switch. It then goes exposed, 1 s before its deadline, and any hiccup of the disk or the ledger makes it late.
5. **A stop that lets one superstep too many pass.** Twice the job stood still with 7 to 8 s left, committed, and did not switch before the kill. In the one that we traced, a superstep to check the shadows had been let go just as the commit was made.

Without 1 and 2 the scene would be near 80%. None of these has a test.
