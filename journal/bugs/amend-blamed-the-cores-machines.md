# Under Slurm, `amend` had the core's machines marked as sick

**How it showed.** Found by an independent tester of the operator's tools. A submitted job was amended while its nodes were still in `main()`. Each machine was then excluded for a day, and a new job was left with nothing in the queue.

**Cause.** Such a node exits with an error, and a script took any error for a fault of its machine. A job without a superstep was not tried again.

**Fix.** If the job has been amended since the script began, it blames no machine, and the node is replaced like one that was killed.

**Test.** `test_a_job_that_is_amended_as_its_node_starts_goes_on`. It was seen to fail without the fix.
