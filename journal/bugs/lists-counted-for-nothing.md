# Tile lists counted for nothing when a job was fitted onto fewer nodes

**How it showed.** A test of the core kept 512 MiB in tile lists, on eight nodes with `--memory 256M`, and released seven. The last grew to 958 MiB.
Under a memory limit the leavers stayed for 118 s, and the job then tried for ever to recover. With the same bytes in a field it suspended in 6 s, as promised.

**Cause.** A tile's size was worked out from the program's declarations, which do not say how long a list is.

**Fix.** Nodes report the size of their lists with their tiles' costs, and ask to do so again whenever it has changed by a sixteenth. Plans and estimates count them, and so does a node when it decides which saved copies go to its scratch disk.
A layout notes the sizes that it was planned with, for the next coordinator. These are new optional fields.
A test of the first fix found that it missed many small lists, and went by sizes that were up to a minute old. Both are mended.
After a loss, 4 MiB of lists may go in what a process has set aside for itself, or a job that only just fitted before would now be suspended.

A test of the clients then found that a new coordinator went by the sizes of the last resize, however long ago. A job whose lists had been emptied since was suspended, and could not be resumed on those nodes. One whose lists had grown, or whose ledger was new, was resumed on too few.
So until it has measured them itself, a coordinator now takes the sizes from what it restores: the holders of a save tell them, and a checkpoint's manifest notes them. These are two more optional fields.
A job that has never computed cannot know them.

**Test.** `test_a_resume_counts_what_is_in_lists` and the three after it, in `tests/e2e/test_failing_saves.py`.
