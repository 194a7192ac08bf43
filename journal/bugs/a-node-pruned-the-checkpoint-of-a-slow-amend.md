# A node pruned the checkpoint that a slow `amend` had chosen

**How it showed.** Found by a test of the operator's tools. A node was still in `main()` when `amend` began, and `amend` then stalled for 15 s in its last write. The node resumed the job, and made new checkpoints.
`amend` said that the job would go on from step 110, but that checkpoint was gone, and the later ones no longer counted.

**Cause.** `amend` looks whether the job has been resumed, and then writes the settings. Nothing protected its checkpoint between the two.

**Fix.** It holds the checkpoint, as `export` does, from before it reads it until the old program has been fenced off. The node then exits, and the job goes on from the step that was printed.

**Test.** `test_a_node_that_was_on_its_way_in_does_not_prune_the_amended_checkpoint`, in `tests/e2e/test_one_writer.py`.
