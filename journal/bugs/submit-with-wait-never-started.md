# `submit --wait` never started the job, and a new `submit` skipped some output

**How it showed.** Found by a test of the clients. With sbatch's own `--wait`, the core stood idle for ten minutes, and `submit` then exited with 0. With `--test-only` it said that it had submitted a job.
And when a job's last batch script was killed, the lines that it had not yet printed were in no `slurm-*.out` after the next `submit`. The history had them.

**Cause.** `submit` holds the job's lock until sbatch returns, and the nodes wait for that lock. It also made the leaders forget how far they had told the story.

**Fix.** Both options are refused before anything is created, and `SBATCH_WAIT` is ignored. Only `run`, which prints the output itself, makes the leaders forget.

**Test.** `test_what_would_end_the_job_later_is_refused_at_once` and `test_and_so_is_output_that_the_last_leader_did_not_live_to_tell`, in `tests/e2e/test_slurm.py`.
