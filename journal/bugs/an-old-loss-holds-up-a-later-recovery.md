# A recovery waited for a node that was lost long before

**How it showed.** A node was counted as lost over a bad link, joined again, and was released at a suspension. The job was resumed, all its new nodes were killed, and it was amended and resumed again.
It then stood for 95 s, and warned that the old node "may have the only copies of the last save". That node had exited before the save was made.

**Cause.** A node that falls silent [is awaited](a-majority-gave-up-the-save.md) for up to 120 s from its loss. That was not called off when the job had recovered without it, so the next recovery that lacked the save waited out the rest.

**Fix.** Every such wait ends once the job has made a newer save, or has stopped.

**Test.** `LastCopy.NobodyWaitsForANodeThatWasLostBeforeTheLastSave`, and `test_a_resume_waits_for_no_node_that_has_exited` in `tests/known/test_rounds.py`.
