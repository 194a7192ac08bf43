# A core of one node hung, and the job was suspended for good

**How it showed.** Found by reading the code, and then reproduced. Under Slurm, the only node of the core hung, and the job went on with its extras. A minute later the log said that the node was replaced, but the job was suspended "on request", and no core was asked for.

**Cause.** The leader cancelled that allocation, and meant to ask for another afterwards. The allocation's script saw that the whole core was being cancelled, which is how a user stops a job.

**Fix.** If no core would be left, the leader asks for the replacement first.

**Still open.** If the job has no other node, nobody counts the hung one as lost, and it keeps its machine until the time limit. The batch script could cancel it, but a node that is only paused has the only copy of all work since the last checkpoint. Use `scancel`, and `bellows submit` again.

**Test.** `test_a_core_of_one_node_that_hangs_is_replaced`, in `tests/e2e/test_slurm.py`. `test_a_jobs_only_node_is_replaced_if_it_hangs`, in `tests/known/test_sole_node.py`, is expected to fail.
