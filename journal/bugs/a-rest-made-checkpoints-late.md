# Checkpoints were late on a store that could keep up

**How it showed.** An independent tester found checkpoints 1.6 to 2.9 intervals apart in ordinary runs, and 3.7 after fall backs, with the store behind capped links.

**Cause.** After each checkpoint the disk got a rest of half an interval. One that was written could also wait a third of an interval for its save, however late it was.
These are the longest gaps in the simulator, in intervals, with six nodes and a store that takes one part at a time:

| The store needs | At rest | With slow saves | Across a crash in mid-write | Across a fall back |
|---|--:|--:|--:|--:|
| 0.3 | 1.0 | 1.4 | 1.2 | 1.3 |
| 0.9 | 1.4 | 1.8 | 2.2 | 2.3 |
| 1.5 | 2.0 | 2.0 | 3.3 | 3.5 |

So the store's rate explains all but 0.5 to 0.9 of an interval. A loss restarts the checkpoint under way, as the manual says, which nearly doubles the store's part.

**Fix.** The next one is due an interval after the last began, and no wait for a save lasts beyond that. The gap at rest is the interval or the store's time, whichever is longer. That was measured in the simulator only.

**Cost.** A store that needs more than the interval is written to without a pause. Raise `--checkpoint-every` to spare it.

**Test.** `CheckpointTimes.*`, in `tests/scripted`.
