# A warning says that the history lacks supersteps which it has

**How it showed.** In about one round in twenty of the check of the promises: "the history lacks `step` events from superstep 391 to 442". All of them were there.

**Cause.** The job had rolled back to a save, and then went on from a checkpoint that lay further ahead. The count of how far the history has come follows a rollback only backwards, so the next superstep looks like a leap.

**Still open.** It was found too late. The fix would be to follow any rollback to a superstep that the history has. Nothing is missing, and the warning can be ignored after a `rollback` from a checkpoint.

**Test.** `test_a_whole_history_is_not_said_to_have_a_gap` in `tests/known/test_breaches.py`, which is expected to fail.
