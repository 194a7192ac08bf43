# Events are lost if neither disk nor ledger takes them, and their nodes die

**How it shows.** Found by a developer, while [numbering events](../event-numbers.md). The history's disk fails, the ledger is away, and then the coordinator dies. Its warnings since the last save are gone. If all nodes die, so are the `step` and `saved` events, and a warning names the gap.
No line that `events` has printed is lost. Nor is the program's output, since no checkpoint is published ahead of it, and a resume computes it again.

**Cause.** The events wait in memory.

**Closed as [a limit](../../docs/limits.md#faults).** JOB and the ledger are all that outlasts the nodes, so with both away no fix can store them. The job could only stand still so that nothing happens, but it promises to go on through a full disk and without the ledger.
Room set aside in the history's file would put the loss off on a full disk, and do nothing for a failed mount. That was reasoned about, and not built.

**Test.** `test_only_unreported_events_are_lost_with_disk_ledger_and_nodes`, in `tests/e2e/test_commands_end.py`.
