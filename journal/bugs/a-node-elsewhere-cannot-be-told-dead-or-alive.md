# The lock of a machine that lost its power holds up a resume

**How it showed.** A file server may keep the lock of a machine that lost its power. `run`, `submit` and `amend` are then refused until that runs out, or the user removes the node's file.

**Cause.** All that a command can see of such a node is a file in `JOB/runners` that is locked and has stopped changing.

**Still open.** A node that is paused behind a firewall, or listens only on its own loopback, shows the same file and the same silence for any length of time, and may hold the only copy of a save.
So no watch can tell the two apart. A lease or a new term would keep the paused node from doing harm when it wakes, as now, but would not keep its save. The command therefore errs on the safe side:
it says that it cannot tell, where to look, and what to remove. Nothing is lost. The opposite mistake, [taking a paused node for dead](paused-node-was-taken-for-dead.md), is mended.

**Test.** `test_the_lock_of_a_machine_that_lost_its_power_stops_no_resume` in `tests/e2e/test_one_writer.py`, expected to fail.
