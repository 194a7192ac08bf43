# A copy of a running job lost output and snapshots

**How it showed.** The history and the snapshots were copied first, and the checkpoints some seconds later. The copy finished without 124 lines of output and 7 snapshots.

**Cause.** It resumed from a checkpoint that was ahead of its history, so the supersteps in between were never told.

**Fix.** A copy with such a checkpoint is refused before anything in it is changed. The message gives both ways on: copy the history and the snapshots again, or remove that checkpoint and go on from an earlier one.
Bellows does not choose, since the second may cost days. If the history names snapshots that did not come with the copy, it is [refused too](a-resume-was-silent-about-lost-results.md). They are still in the original.

**Test.** `test_a_copy_whose_history_is_behind_its_checkpoint_is_refused` in `tests/e2e/test_job_folder.py`.
