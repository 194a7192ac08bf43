# A snapshot of tile lists was gathered on one node, and killed it

**How it showed.** Found by a test of the programs' interface. A job had 512 MiB in lists on eight nodes of 512 MB. At its snapshot the coordinator grew to 1.4 GiB.
Where memory was enforced, that killed one coordinator after another, until no node was left.

**Cause.** Lists were taken to be short. The node that laid out the file gathered them all in its memory, twice over, as `export` did too. And they did not count towards the memory that snapshots under way may hold.

**Fix.** Only the lists' lengths are laid out. Their items are written in shares by all nodes, a piece at a time, as the cells of fields are. They count towards that memory.

**Test.** `Skeleton.HoldsNoListInMemory`, and `test_snapshots_of_large_lists_are_held_one_at_a_time`.

**Cost.** Lists are read twice more. A job now waits for one large snapshot of lists before it takes the next. The order of a snapshot, and the plan of an export, have one more offset for each list.
