# The last audit could be left out, and a wrong node's results then stood

**How it showed.** A node computed wrongly for good, and the job finished with a wrong digest. A deadline was near as the job ended; or the audit timed out, with a warning; or the job was suspended,
and resumed without that node; or the node had long kernels, and died; or it had no memory for specimens, or over 128 MiB of faces to a tile.

**Cause.** An audit lived only in the memory of the nodes, for one era, and whatever was in its way cancelled it.

**Fix.** A specimen that may not be judged while its node lives is deposited in `JOB/audits`, and a job never finishes while one is left there. The last audit always runs, beside the checkpoint if time is short.
If a deadline comes first, the job suspends, and the resume judges what is owed. A node with no room writes its specimen out at once, and judges at the end, in the memory of its tiles.
Large faces travel as cells do, in pieces. A specimen outlives a rollback.

**Test.** In `Dispute`: `...ThoughADeadlineIsNearAtTheEnd`, `...ThoughTheLastAuditTimesOut`, `...IsCaughtByASuspension`, `...AsAllAreReleased`, `...IsOwedToTheResume`, `...IsCaughtAfterItsDeath` and their neighbours.
Also `Specimen.*`, and `test_nodes_whose_tiles_fill_their_memory_are_audited_by_way_of_the_disk`.

**Cost.** A suspension waits for its audit, up to 10 s. A job that ends within moments of a deadline may need a resume to finish. With kernels of over 0.2 s, or no room, each node writes one tile to
the job's folder, which stays until it is judged. If nodes that have died leave more than a checkpoint's worth, judging those makes a superstep one kernel longer. The audit, the report and the specimen have new fields.
