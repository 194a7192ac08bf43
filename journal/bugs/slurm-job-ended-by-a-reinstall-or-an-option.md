# Installing `bellows` again, or an innocent option, ended a job under Slurm

**How it showed.** After `bellows` was built or installed again, no replacement, extra or next core could start, and the job ended at its time limit. A user's `--signal=USR1@600` killed the whole core at once.
With a `%` or a backslash in JOB's path, `submit` succeeded and the job vanished without a log.

**Cause.** The batch scripts named `bellows` by asking the kernel, which answered ".../bellows (deleted)". The option and the path went to Slurm as they were.

**Fix.** `submit` keeps a copy of `bellows` in `JOB/slurm`, and the scripts run that, so an upgrade to another version disturbs nothing either. Where JOB cannot run programs it warns, and they use the path that it was started from.
`submit` refuses `--signal` for the core, and such a path, before it makes anything. `SBATCH_SIGNAL` is not passed on.

**Test.** The last two tests of `tests/e2e/test_slurm.py`.

**Cost.** About 25 MB in JOB.
