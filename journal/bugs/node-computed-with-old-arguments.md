# A node that started before `amend` computed with the old arguments

**How it showed.** A node was still in its program's `main()`, reading a large input say, when `amend` gave the job new arguments for the same
binary. The node joined the amended job, computed its tiles with the old arguments, and the job finished with a wrong digest and no warning.

**Cause.** A node gets its arguments from the settings when it is started, and reads the settings again at `program.run()`. It checked itself only
against the second reading, in which nothing was amiss.

**Fix.** The command that starts a node tells it which computation the arguments belong to, by the name of the program's folder, which no other computation
has. A node that finds another in the settings exits with an error. That covers a job that was deleted and made again too.

**Test.** `test_a_node_that_was_started_with_the_old_arguments_is_refused` in `tests/e2e/test_amend.py`.
