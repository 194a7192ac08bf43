# A copy that had been refused could not be mended as the message advised

**How it showed.** Found by a test of the operator's tools. A copy of a running job was refused, since parts of it were older than others. They were copied again, but it was then refused for good.

**Cause.** The refused `run`, or a `bellows ledger` before it, had made the copy a job of its own. That seals its history, so the events that were copied later did not count.

**Fix.** A copy is checked before anything in it is changed, by `bellows ledger` too.

**Test.** `test_a_copy_that_is_refused_is_left_so_that_it_can_be_copied_again` and `test_a_copy_whose_history_is_behind_its_checkpoint_is_refused`, in `tests/e2e/test_job_folder.py`.
