# Under Slurm, a hung node was never replaced if another shared its machine

**How it showed.** Found by a test of the operator's tools, with `--cpus-per-task`. The job ran on short of a node, whose cores stayed held.

**Cause.** The leader matched allocations to nodes by their machine.

**Fix.** It goes by the node's name, which has the allocation's id.

**Test.** `AttendanceTest.ANeighbourOnItsMachineDoesNotStandInForIt`.
