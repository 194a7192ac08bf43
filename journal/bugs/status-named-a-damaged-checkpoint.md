# `status` named a checkpoint that had been found damaged

**How it showed.** Found by reading the code, and then reproduced. A job stopped because all its checkpoints were damaged. `status` said so, and yet gave the newest one's step as held on disk.

**Cause.** The job keeps that number, since one that has had a checkpoint must not start again unasked.

**Fix.** `status` gives 0 for such a job.

**Test.** `test_status_names_no_checkpoint_once_all_have_been_found_damaged`, in `tests/e2e/test_lifecycle.py`.
