# `suspend` vouched for a checkpoint that was gone

**How it showed.** A stopped job's only checkpoint was deleted. `suspend` said that the job was suspended at that step, and exited with 0. Found from a lead of an independent tester of the operator's tools.

**Cause.** It went by the final status alone.

**Fix.** It looks for the checkpoint, as `checkpoint` does.

**Test.** `test_suspend_does_not_vouch_for_a_checkpoint_that_is_gone`, in `tests/e2e/test_stopped_jobs.py`.
