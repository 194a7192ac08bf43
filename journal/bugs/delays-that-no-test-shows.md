# Delays that were measured, and that no test shows

**Still open.** Found by the developers who ran the benchmarks, and by independent testers of the promises. No cause has been traced, and none has a test. No answer was wrong.

| What was seen | Where | Why there is no test |
|---|---|---|
| Nine stalls of 2.1 to 4.2 s, eight of them beside a save | [256 virtual machines](../256-machines.md) | It has not been run on machines again. Their own jitter was up to 5.3 s, so these may be no stalls |
| Recoveries of 9 and 4 s, where 3 are promised | The same run | The same. The first was of a machine whose power was cut, and finding that took 6 s |
| A stall of 2.6 to 2.7 s as 14 nodes grow to 64, with a crash | [The benchmark](../../docs/benchmarks.md#many-small-nodes) `regrow`, in three runs of three | It needs 64 processes on idle cores. `./run bench regrow` plays it. It has not been run since [the order of seeds changed](a-regrow-with-a-crash-is-slow.md) |
| Stalls of 2.3 to 4.0 s in a grow, on crowded cores | The round `heavy` 982023, in four runs of four | It has not been played again |
| A grow that does not settle in the time allowed, on crowded cores | The round `neighbours` 1702005 | See below |
| Two overdue saves, two saves on one host, and two warnings that no fault explains | [The fifteenth check](../promise-check.md#the-fifteenth-check) | Their seeds were not noted. [Saves on one host](both-copies-lay-in-one-place.md) had a cause that is mended |

**The grow is slow, and does not hang.** Played again beside two other jobs on three cores, the round gave up once more. But one node had grown to six in 97 s, and a round of balancing had then committed, 4 s before the end.
With fewer jobs beside it, the round had passed. `regrows` 1704011, which was flagged with it, passed on those three cores.
