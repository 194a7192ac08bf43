# The fence fell with a run that had been refused

**Found by** an independent tester of the files.

**How it showed.** A script was refused when it ran alone, and its `finally` then emptied the user's results.

**Cause.** The fence opened as `run()` ended, however that ended. A job never comes to that code after a failure.

**Fix.** It stays closed after a failure, except at a prompt or in a notebook, where it was open before.

**Test.** `test_the_fence_stays_up_after_a_run_that_has_failed`, in `tests/e2e/test_watched_drafts.py`.
