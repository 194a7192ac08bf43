# A finished job ran its closing code again once its final status was gone

**How it showed.** Found from a lead of an independent tester of the operator's tools. After `JOB/final-status` was deleted, `run` or `node` resumed a finished job at its last step, and ran the code after `run()` a second time. `cancel` made it a cancelled job, which cannot be amended. The export of a job in doubt came without its warning.

**Cause.** [The earlier fix](a-cancelled-job-resumed-without-its-status.md) asked the history only for a failure, and `export` did not ask at all.

**Fix.** The history's `finished` stands too, unless the job has been amended since. `node` and `add` write the status again, as `run` does. `cancel` and `export` ask the history.

**Wrong guess.** That a cancelled job, or one in doubt, would still resume. Both were refused already.

**Tests.** `test_a_finished_job_stays_so_without_its_final_status` and `test_the_export_of_a_job_in_doubt_says_so_without_its_final_status`, in `tests/e2e/test_wholeness.py`. Both were seen to fail without the fix.
