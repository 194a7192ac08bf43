# A job finished without results that a restore had lost

**How it showed.** Found by a test that tried to break the check of restored backups. One backup had met `snapshots` first: restored in place, the job finished with 70 of its 100 files.
Another was unpacked over a job that had gone on since, and cut 150 lines out of its history. `run` exited with 0 both times, and said nothing. A first mend only made it warn.

**Cause.** Missing snapshots were looked for only in a copy in another folder, and damage to the history only by `events` and `report`. Neither kept the job from going on.

**Fix.** `run` and `submit` refuse to resume a job that lacks a snapshot which it has reported, or a part of its history. They cannot make these again, since the state that they came from is usually gone.
Put them back, or run `bellows accept-losses`, which [took the place of a file](holes-in-the-check-of-a-resume.md). It names each in the history. So your word covers no later loss.

Nothing tells a bad restore from snapshots that you moved away, and those must not stop a job that nobody is watching. So a job that is running does not look, nor does Slurm's renewal.
`bellows node` and `add` look only if nothing is running and JOB has been copied or restored, which they know by the time of its key file. A restore that leaves that file alone, as `rsync --delete` can, is to them the same as moving files away.

**Cost.** Whoever moves snapshots away must touch that file before the next `run` or `submit`. Each of those reads the whole history.

**Test.** `test_a_resume_is_refused_until_missing_snapshots_are_back_or_given_up` and the three after it, in `tests/e2e/test_job_folder.py`.
