# A node with no room for one more tile was never audited, in a job without saves

**How it showed.** It was on our own list of [what audits miss](wrong-node-that-no-audit-meets.md). On real processes, each of two nodes had one tile that filled its memory. One computed wrongly, and the job finished with a wrong digest.

**Cause.** An audit needs a copy of a tile from before a superstep, and there was no room for one.

**Fix.** Before the first superstep, a tile is as the program's start has made it. So such a node keeps only that superstep's halos and a hash of its result, and the judge runs the start again.
A job that was resumed from a checkpoint [has no such superstep](wrong-node-that-no-audit-meets.md).

**Test.** `test_a_wrong_node_with_no_room_for_one_more_tile_is_audited[0]`.

**Cost.** One start and one kernel on each such node, as the job ends. A file in `JOB/audits` may now lack its tile.
