# Nodes of one wrong machine cleared each other

**How it showed.** Two nodes ran on one wrong machine, and the job was suspended. Sound machines resumed it, and finished with a wrong digest, in 4 of 4 runs. Found by a test of the core.

**Cause.** Audits knew nodes, and not hosts. Each node agreed with its neighbour, so no sample was left for anyone else.

**Fix.** If all of a job's nodes are on one host, the first leaves a sample for that host, once a checkpoint exists and afresh at a suspension. A job that ends on another host judges it.
One that ends where it was just deletes it. A sample on disk goes to a judge on another host if there is one, and the ring of an audit now passes through all nodes, so it always leaves each host.

A test found that on a slow disk this sample made leavers late, since their checkpoint waited behind it. So none is written with less than a third of the usual notice left. The earlier sample then stands in, if there has been a checkpoint.

**Test.** `Dispute.NodesOfOneWrongHostDoNotClearEachOther` and `test_a_hosts_specimen_is_not_written_ahead_of_a_checkpoint_at_short_notice`.

**Cost.** A job on one host writes one more tile, and its suspension waits up to 2 s for that. Its `amend` [runs both programs once more](amend-cleared-its-own-machine.md). That sample gives way, with a warning, to a checkpoint that finds no room.
