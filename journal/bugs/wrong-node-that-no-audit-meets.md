# A node that computes wrongly for good still gives a wrong answer, if no audit meets its fault

**How it showed.** In each case below, a node was wrong until it left or the job ended. No difference was seen, and the job finished with a wrong digest.

**Cause.** Audits are samples: one superstep of one tile of each node, now and then.

**Still open.** The first three have no fix short of [computing everything twice](passing-fault-that-nothing-is-compared-with.md). The others have, at a price.

- The job runs on one node throughout, so there is nothing to compare with.
- The node is wrong only on some tiles, or in some phases, and no audit chooses those.
- The node turns wrong after one audit, and is lost before the next, with its results in a save. If kernels take over 0.2 s a tile, the next is the last.
- The last audit is left out because a deadline is near, or it times out, which gives only a warning. The job could suspend instead of finishing. That has not been tried.
- A suspension does not wait for its audit, so a kernel that outlasts the checkpoint is not compared. Waiting has not been tried.
- The node has no memory for specimens, or a tile has over 128 MiB of faces. Specimens would have to go by way of the disk. That has not been tried.

**Test.** These are expected to fail, and only with a wrong digest: the five of `AuditsExpectedToFail` in `tests/scripted/disputes_test.cpp`,
`test_a_node_that_is_wrong_on_one_tile_gives_no_wrong_answer` and `test_a_wrong_node_whose_tiles_fill_its_memory_gives_no_wrong_answer`. Large faces have none.
