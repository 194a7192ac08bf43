# Beyond 1,024 drafts that wait at once, a helper's can be doubled or lost

**Still open.** Found by its author, as [each draft was made to count once](../drafts-count-once.md).

**How it shows.** Over 1,024 of the loop's drafts are unclosed at one superstep. The job rolls back, and a helper closes one of the later ones on the other side of the history's end than in the first run. The log then has those bytes twice, or lacks them.
The same could happen to any draft if a checkpoint was written in such a repeat, and the history cannot be read when the job later goes back to that.
And by reading: if a rollback comes while an overtaken replacement still waits, and the repeat's helper is quicker, the older version can take the name.

**Cause.** Every batch of the history repeats the list of those that wait, so it has a bound. The others are dropped by their superstep.

**Not tried.** The list could be read from the history's events when it is too long for the summary.

**Test.** `WaitingDrafts.ASuccessorInheritsThemAndAnyMoreGoByTheirSupersteps` shows where the bound lies, and `tests/known/test_many_waiting_drafts.py` is expected to fail.
