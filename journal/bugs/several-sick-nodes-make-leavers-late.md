# Beside several faults that last, leavers can be late

**How it showed.** In the simulator's harshest mix, where several nodes stay sick and the disk stays full for minutes, a leaver misses its deadline in about one run of 500.
It stays because it may have the last copy of a saved tile. Nothing is lost, unless the machine is then taken away.

**Cause.** It differs from run to run, and not all were traced. In those that were, both ways out were shut at once. The tiles could not be moved, because a kernel hung or a link crawled.
And the save could not be written in time, because the disk had only just got room, a mount hung, or the node that was to write in its place was sick too.

**Still open.** A node whose part has failed now goes on trying, so that it need not wait for a deputy, and a repair that does not end gives way to the disk. A coordinator that owns nothing now writes a sick node's part even if it is itself leaving (`Checkpoints.ACoordinatorThatIsLeavingIsTheLastDeputy`).
Of 37 runs that were then read, 26 had a disk that was full until the deadline or beyond. No leaver could be on time in those, and they fail because the job needs more than 20 s after that, to find a sick mount or to work off its snapshots.
In most of the others, the only holder of the save had both a sick mount and a kernel, a task or a link that failed.

**Test.** `test_leavers_go_on_time_beside_several_lasting_faults`, in `tests/known`, is expected to fail. It searches 3,000 seeds, since a listed one stops failing whenever the protocol's timing changes.
