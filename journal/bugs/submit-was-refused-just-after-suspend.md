# `submit` was refused just after `suspend`

**How it showed.** Found by a test of the operator's tools. `bellows suspend JOB && bellows submit JOB --nodes N` failed with "is in Slurm already".

**Cause.** The core's scripts run on for some seconds, to clear up. `submit` waited for a job's last allocations only if no core was among them.

**Fix.** It waits for those too, for up to a minute, if the job has stopped and is no longer wanted.

**Test.** `test_submit_waits_for_the_scripts_of_a_job_that_has_just_been_suspended`, in `tests/e2e/test_slurm.py`.
