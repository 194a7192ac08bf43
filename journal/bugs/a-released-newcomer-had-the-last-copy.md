# After two losses, a newcomer with the last copy of a tile can be released

**Still open.** Found by the simulator, in one of 20,000 fresh seeds. It has not been run on real processes.

**How it shows.** A newcomer received a drain's tiles, and fetched copies of the save for the layout to come. While the ledger was away it was asked back, and two other nodes lost power, which had both usual copies of a tile.
The next coordinator released the newcomer before it had taken stock, and the job gave the save up. Two losses may cost a save, but this one was still whole on living nodes.

**Cause.** `Releaser::may_go` holds a leaver that does no work only if it has worked before, or was awaited, or receives in a drain. The recovery had aborted that drain.

**Not tried.** To hold every such leaver until stock is taken, and to enlist it for its copies. That changes when leavers go in many recoveries, and there was no time to test it.

**Test.** Seed 1300001121, in `tests/sim/known-failures.txt`.
