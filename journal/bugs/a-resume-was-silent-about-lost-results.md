# A resume said nothing of results that a restore had lost

**How it showed.** Found by a tester who tried to break the check of restored backups. One backup had met `snapshots` first: restored in place, the job finished with 70 of its 100 files.
Another was unpacked over a job that had gone on since, and cut 150 lines out of its history. `run` exited with 0 both times, and said nothing.

**Cause.** Missing snapshots were looked for only in a copy in another folder, and damage to the history only by `events` and `report`.

**Fix.** `run` and `submit` look for both whenever they resume a job, and warn. Missing snapshots are noted in the history too. That costs a reading of the whole history at each resume.

**This is only a warning.** The job still finishes without those snapshots and lines: the commands do not refuse, and do not bring them back. The restore lost them, the state that they came from is gone, and to go on loses nothing more: whoever has the files can put them back at any time. So restore a whole backup, into an empty folder.
Snapshots may also have been deleted on purpose. A resume by `bellows node`, or by Slurm's renewal, does not look.

**Test.** `test_a_resume_tells_of_results_that_a_restore_has_lost`, in `tests/e2e/test_job_folder.py`.
