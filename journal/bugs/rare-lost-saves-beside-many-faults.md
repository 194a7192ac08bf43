# Beside many faults at once, a save can be lost, or shown while one loss would take it

**How it showed.** In the simulator's harshest mix, twice in 20,000 runs. In one, a save was lost with a node that had to go amid an isolated node, a cut link, a hung thread and two crashing kernels.
In the other, a step was still shown as saved after two power cuts, amid lost chunks. The disk was full in both.

**Still open.** Neither has been traced, for lack of time. The job goes back to its last checkpoint.

**Test.** Seeds 31002349 and 31012068 in `tests/sim/known-failures.txt`.
