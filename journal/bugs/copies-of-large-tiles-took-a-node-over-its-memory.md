# Copies of large tiles took a node over its memory, now and then

**How it showed.** Two nodes had four tiles of 32 MiB each, and `--memory 260M`. On a busy machine they peaked at up to 346 MiB during their first save. Under a cgroup, they would have been killed.

**Cause.** Tiles and saved copies were counted, but not the copies in passing: the one being saved, those being sent, those coming in, a specimen, and a block made ready for the next save.
They usually come one after another, and nothing made them. A copy that was read back from scratch was in memory twice. A spot check kept two more copies of the fields that it compared.

**Fix.** A large copy that would take the node past its budget waits until it fits, or until it is the only one. Room for two is kept free of saved copies, and the copies that are on their way in
take an eighth of the budget at most, or are one. Scratch is read in blocks, no block is made ready beyond the budget, and a spot check compares hashes.

**Test.** `test_audits_do_not_take_a_node_with_large_tiles_over_its_memory`, and `Pool.ALargeCopyThatWouldPassTheCeilingWaitsForAnotherToComeBack`.

**Cost.** Speed, on a node that is nearly full of fields of over 8 MiB to a tile: its saves go one tile at a time, and a superstep may wait for that.
If no copy makes way within 5 s, the node stops waiting for a minute and takes the memory, since they may be waiting for each other.
