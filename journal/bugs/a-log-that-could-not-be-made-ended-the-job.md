# Under Slurm, a log that could not be made stopped the job for good

**How it showed.** Found by an independent tester of the operator's tools. JOB had no inode left as the next core started, so the core and its sentries failed at launch. To delete `JOB/logs` while the job waited did the same.

**Cause.** Slurm fails a script whose output it cannot open.

**Fix.** Each script makes its folder of logs and opens its log itself, and runs even if it cannot.

**Cost.** Slurm's own words to the script, as at a time limit, are no longer in `slurm-ID.out`. A script that could make no log has none to its end. With `--output` or `--error`, Slurm opens the file as before.

**Test.** `test_a_job_starts_though_its_scripts_log_cannot_be_made`, with the one before it. It was seen to fail without the fix.
