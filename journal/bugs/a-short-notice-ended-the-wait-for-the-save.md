# A short notice cost the save, though no node died

**How it showed.** Found by a test, in 24 of 24 runs. The coordinator and others were asked for at a few seconds' notice, while its successor's link was bad. The job went back to its last checkpoint.
Of 145 such jobs under random faults, 4 lost a save.

**Cause.** One leaver went at its deadline, as its other copies were on a node that had just been heard. That node was then put out, and the job should have [waited for it](a-majority-gave-up-the-save.md).
But a leaver's deadline ended that wait, even before it had begun. The save counted as lost, so the other leavers were released with its last copies, and it was too late when the node came back.

**Fix.** No deadline cuts that wait to less than 60 s. Leavers stay meanwhile, and say why.

**Cost.** If both holders of a tile really have died in silence, leavers can be late by up to 60 s, or more if further nodes go meanwhile.

**Test.** `Absentees.AShortNoticeDoesNotEndTheWait` and `ALeaverStaysForASuccessorThatHasGoneDeaf`, and `test_a_short_notice_does_not_end_that_wait` in `tests/faults/test_silence.py`.
