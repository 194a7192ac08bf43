# A `scancel` of the core was undone if the leader was just looking at the queue

**How it showed.** The user cancelled the whole core, and the job went on with a new one. A core that Slurm requeued got a rival in the same way, which made a test fail now and then.

**Cause.** Slurm takes a job off its list a moment before the job's script gets the signal. A leader that looked in between found the core missing, and asked for another.
The scripts then saw that request, and took the `scancel` for the end of a single allocation.

**Fix.** A core that is gone as a whole is replaced only if it is still gone, and still wanted, 8 s later.

**Test.** `test_scancel_holds_though_the_leader_was_just_looking` in `tests/e2e/test_slurm.py`.

**Cost.** A job that lives on its extras alone asks for its new core 8 s later.
