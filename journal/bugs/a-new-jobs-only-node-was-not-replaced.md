# Under Slurm, a new job's only node was not replaced if it was killed

**How it showed.** Found by an independent tester of the operator's tools. The node got SIGKILL in `main()`. The queue stayed empty, and `status` said that the job was starting.

**Cause.** A job without a superstep was taken for one that would only fail again, unless it had been preempted.

**Fix.** A node that a signal has ended is replaced too, which counts as an allocation without a checkpoint. So `test_a_core_that_is_preempted_as_its_nodes_start_is_replaced` no longer needs its preemption within ten seconds of the node's end.

**Test.** `test_a_new_jobs_only_node_is_replaced_if_it_is_killed_as_it_starts`. It was seen to fail without the fix.
