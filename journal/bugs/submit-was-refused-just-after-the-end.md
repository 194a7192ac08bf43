# `submit` was refused just after a job had finished

**How it showed.** Found by a test of the clients. A script waited for `finished`, amended the job to go on, and submitted it. It was told that the job was in Slurm already.

**Cause.** The core's scripts run on for some seconds. `submit` waited for them only if the job had been suspended or cancelled by hand.

**Fix.** It waits for them, for up to a minute, whenever the job has stopped and no further core is waiting in the queue.

**Test.** `test_and_for_those_of_one_that_has_just_finished`, in `tests/e2e/test_slurm.py`.
