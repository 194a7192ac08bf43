# A node turned wrong, all nodes were lost, and its results stayed in the checkpoint

**How it showed.** In the simulator, a node began to compute wrongly after an audit, and the job wrote a checkpoint. All nodes died, and sound ones resumed the job to a wrong digest.

**Cause.** [A replay is compared](replay-was-not-compared.md) with the first run, but only living nodes remembered that run.

**Fix.** The job goes on while a checkpoint is written. Its manifest now has a hash of the latest globals, and a job that resumes from it must come to the same, or stops in doubt.
That needs a superstep to have ended meanwhile, and a reduction that shows the error. [The rest stands](wrong-node-that-no-audit-meets.md).

**Test.** `Dispute.AWrongNodeIsCaughtThoughAllAreLostAfterACheckpointThatOutlastedASuperstep`.

**Cost.** Availability: a fault that began only after the checkpoint's superstep stops the job too. The manifest and the record each have a new field, which older ones may lack.
