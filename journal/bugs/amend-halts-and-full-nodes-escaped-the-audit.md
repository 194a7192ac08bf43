# An amendment, a halt or a full node let a wrong node's work go unaudited

**How it showed.** A node computed wrongly for good, and its results were taken for good ones in three ways. The job was suspended with an audit owed, and `bellows amend` dropped it.
The node turned wrong, and a fault then halted the job, whose save could be resumed. Or the node had no memory for one more tile, and the job finished with a wrong digest.

**Cause.** Another program cannot repeat a superstep. A halt leaves no superstep for a last audit. And a full node took no specimen, though each save makes it copy as much.

**Fix.** `amend` first has the earlier program compute the deposited specimens again, and refuses if one differs, or if a node left a difference that nobody heard of. It also refuses if that program can no longer run, unless it is given `--unchecked audits`.
In a halt, once the save is on disk, each node computes its own specimen again. If that differs, the job stops in doubt. A full node takes a specimen if the job has saves.
[Narrower cases stand](wrong-node-that-no-audit-meets.md).

**Test.** `test_amend_judges_what_a_suspension_has_left_unaudited`, `Dispute.ANodeThatHasTurnedWrongIsCaughtThoughAFaultHaltsTheJob`, and `test_a_wrong_node_with_no_room_for_one_more_tile_is_audited`.

**Cost.** If audits are owed, `amend` runs the earlier program's `main()`, and one kernel for each, for up to five minutes. A halt takes up to 2 s longer. A full node writes one tile to the job's folder.
