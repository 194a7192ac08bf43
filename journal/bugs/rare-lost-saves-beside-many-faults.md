# Beside many faults at once, a save was lost, and another was shown while one loss would take it

**How it showed.** In the simulator's harshest mix, twice in 20,000 runs. In one, a save was lost with a node that had to go amid an isolated node, a cut link, a hung thread and two crashing kernels.
In the other, a step was still shown as saved after two power cuts, amid lost chunks. The disk was full in both.

**Cause.** The first (seed 31002349) was [a leaver that was not waited for](a-known-leaver-is-not-waited-for.md). It passes with that fix, and fails again without it.

In the second (seed 31012068), the job had been resumed on a machine whose clock was minutes behind. A new coordinator logs the events that the full disk has refused its predecessor, and it told by their times which
of them the history had already. So it dropped a `rollback`, which seemed old, and believed in a save that the job had long given up. It then showed an earlier step as saved, which had never had two copies.

**Fix.** The history has nothing that came after a decision which it lacks, and decisions are numbered. So from such a decision on, times are compared with that decision's.

**Test.** `MuchOutput.ASuccessorLogsTheRollbacksOfAJobThatASlowerClockHasResumed`, and both seeds, in `tests/sim/regressions-other-mixes.txt`.
