# Handing in a helper's draft at once broke three things

**Found by** an independent tester of [that fix](../drafts-count-once.md), within the hour. None needed a fault.

| How it showed | Cause | Fix |
|---|---|---|
| A pool ended the older of two replacements last, and the job ended with that one | The rule against it had gone with the waiting | A helper's replacement is dropped once a later one has been handed in |
| `shutil.copy` in a pool failed, since it sets the mode after it has closed the file | A superstep between the two removed the draft | A helper's draft stays on the scratch disk until its iteration ends, and may only not be written |
| Supersteps took 200 times as long while a child had a draft open | Each searched all the machine's processes | Before the iteration's end, a denied lease means that it is open. So where scratch grants no leases, a helper's draft waits for the join or that end |

**Test.** `Door.AHelpersReplacementDoesNotUndoALaterOne`, and `test_a_helper_may_set_the_mode_of_what_is_handed_in_but_not_write_it`. The third has none, as it is a matter of time.
