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
