# A draft that a thread or a child wrote was cut short, or came twice

**Found by** an independent tester of the rules for programs.

**How it showed.** A child of `fork` wrote a file while the loop ran supersteps, and only a part was published. A thread did the same, the coordinator was released, and the log had one iteration twice.

**Cause.** A denied lease was checked only against this process's descriptors. And a replay took a draft for handed in if it was closed by then, though a replay passes its supersteps in no time.

**Fix.** A draft is open while any process has it open, and [the trail and the history know which drafts wait](../drafts-count-once.md).

**Test.** `Door.AHelpersDraftComesOnceHoweverAReplayIsTimed` and the two after it, in `grid_test`, and `test_what_a_helper_writes_beside_the_supersteps_comes_once`, in `tests/e2e/test_watched_drafts.py`.
