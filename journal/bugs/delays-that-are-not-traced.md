# Delays that were measured, and not traced

**Still open.** Found by the developers who ran the benchmarks, and by independent testers of the promises. No answer was wrong, and no fix was tried.

The tests are in `tests/known/test_delays.py`, and are expected to fail.

| What was seen | Where | What a test shows |
|---|---|---|
| A stall of 2.6 to 2.7 s as 14 nodes grow to 64, with a crash | [The benchmark](../../docs/benchmarks.md#many-small-nodes) `regrow`, in three runs of three | 2.5 s, in the same story simulated at full size |
| Stalls of 2.3 to 4.0 s in a grow, on crowded cores | The round `heavy` 982023, in four runs of four | 2.6 and 2.9 s, in two runs of that round on three shared cores |
| A grow that does not settle in the time allowed, on crowded cores | The round `neighbours` 1702005 | That round did not settle on one shared core, in one run |
| A recovery of 4 s in a deep release, where 3 are promised | [256 virtual machines](../256-machines.md) | 24 s in the simulator, on 256 nodes and on 64. That is probably [the fetch from the leavers](../a-crash-in-a-reclaim.md), and not what those machines met |
| A recovery of 9 s after a power cut, of which finding it took 6 | The same run | **None could be made to fail.** Simulated with that run's sizes and links, it takes 1.3 s beyond the failure timeout |
| Nine stalls of 2.1 to 4.2 s, eight of them beside a save | The same run | **None could be made to fail.** Its four resizes stall for at most 1.6 s in the simulator. The machines' own jitter was up to 5.3 s, so these may be no stalls |
| Saves up to 230 s apart, beside a checkpoint that had become needless | The same run | **None.** The simulator's stories write nothing to disk. [Where it holds a leaver](leavers-waited-for-a-needless-checkpoint.md), that checkpoint is now given up |
| Two overdue saves, two saves on one host, and two warnings that no fault explains | [The fifteenth check](../promise-check.md#the-fifteenth-check) | **None can be written,** since their seeds were not noted. [Saves on one host](both-copies-lay-in-one-place.md) had a cause that is mended |

**The grow is slow, and does not hang.** Played again beside two other jobs on three cores, the round gave up once more. But one node had grown to six in 97 s, and a round of balancing had then committed, 4 s before the end.
With fewer jobs beside it, the round had passed. `regrows` 1704011, which was flagged with it, passed on those three cores.
