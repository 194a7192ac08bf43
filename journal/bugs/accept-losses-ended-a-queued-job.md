# `accept-losses` ended a job that waited in Slurm's queue

**How it showed.** Found by an independent tester of the operator's tools. After a `chmod -R` of JOB, the command said that nothing was missing. Every queued script then exited with "holds another job".

**Cause.** The job looked restored, so it was given a new id.

**Fix.** A queued job keeps its id, as it does in `amend`. If it does need a new one, the command is refused until the job is taken out of the queue.

**Test.** `test_accept_losses_leaves_a_queued_job_able_to_start`. It was seen to fail without the fix.
