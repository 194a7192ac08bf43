# `cancel` failed, and left the job suspended

**How it showed.** Under Slurm, on a busy machine, `bellows cancel` said `nothing to cancel: the job is suspended`. Nobody had asked for a suspension.

**Cause.** `cancel` first marks the job as unwanted, and [the leader suspends such a job](slurm-undid-suspend-and-cancel.md). If that ended after `cancel` had seen the job run, but before its request came, no node was left to hear it. A user's own `suspend` could do the same.

**Fix.** `cancel` goes on until the job is over. It could already cancel a suspended job.

**Test.** `test_cancel_ends_a_job_that_is_suspended_just_before_it_asks`.
