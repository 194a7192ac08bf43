# Eight preemptions within one superstep failed the job

**How it showed.** Spot machines that were taken seconds apart, with no notice, were blamed on the program.

**Cause.** `Recovery::count_setback()` excused a host or a rack, but not preemptible nodes.

**Fix.** A deadly tile kills whichever node takes it over. So the record keeps the tiles of the last node to die, and a preemptible node counts only if it had one of those.
A program that kills any node at one superstep, whatever its tiles, or that has several deadly tiles, is therefore blamed later if they are preemptible. The count is kept meanwhile.

**Tests.** `Setbacks.PreemptionsInATrickleAreNotBlamedOnTheProgram` and `ADeadlyTileStillCountsOnPreemptibleNodes`.
