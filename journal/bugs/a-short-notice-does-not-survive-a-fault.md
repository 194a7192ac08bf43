# A short notice can cost a rollback, or be missed after a fault

**Still open.** Found by an independent tester of the promises. No saved work is lost.

**How it shows.** Nodes are asked back within 20 s or less.

- If the drain has not committed shortly before the deadline, the job lets them go and returns to its save. In the round `aftermath` 1700015 four nodes of six have 5 s, and that came again when it was replayed.
- If nodes that may have the only copies of a tile fall silent, leavers stay for up to 60 s, whatever their deadline.
- A loss during the drain has made leavers late, as in `fetches` 1602026. That round passed when it was replayed. So did a simulated drain with a power cut at each of ten moments.

**Cause.** The rollback is the last resort for a deadline. Whether the tiles could have moved in those 5 s was not traced. The 60 s are deliberate: [a shorter wait gave up the save](a-short-notice-ended-the-wait-for-the-save.md).

**No fix was tried.** Give the job a longer notice.

**Tests.** `test_a_notice_of_five_seconds_costs_no_rollback`, in `tests/known/test_rounds.py`, and `ShortNotices.OneIsMetThoughTheHoldersOfATileAreSilent` are expected to fail. `OneIsMetThoughASurvivorDies` passes.
