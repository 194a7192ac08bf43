# Under Slurm, a job stayed stopped that should have gone on

**How it showed.** In five ways. A core that was preempted with no grace time was never asked for again. A `submit` just after `scancel` was accepted,
and its core then vanished from the queue. With `--hold` or `--dependency`, later requests were held, or could be refused. One sick node that had been added by hand
made every `sbatch` fail for a day. And after three cores that missed their last checkpoint none followed, though periodic checkpoints had got the job further.

**Cause.** Any SIGTERM to the whole core was taken for the user's `scancel`. The old leader took the new core for its own as it cleared up.
The user's options were repeated word for word, and sick names were given to `--exclude` unchecked. Only a last checkpoint counted as progress.

**Fix.** The scripts ask Slurm why they are ending, and ask for the next core at once after a preemption or a time limit. `submit` waits, for up to a minute, until the old scripts have gone.
`--hold`, `--begin` and `--dependency` apply to the first core alone. Only Slurm's own machines are excluded. Any newer checkpoint counts.

**Test.** In `tests/e2e/test_slurm.py`, `test_a_core_that_is_preempted_without_grace_goes_on` and the three after it; `Renewal.ACoreWithAPeriodicCheckpointHasNotRunInVain`.
