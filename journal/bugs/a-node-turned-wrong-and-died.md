# A node turned wrong and then died, and no reduction showed it

**How it showed.** In the simulator, a node began to compute wrongly after an audit, left its results in a save or a checkpoint, and was lost. The job went on from there, and finished with a wrong digest.
Real processes did the same, in 3 of 3 runs.

**Cause.** [The replay was compared](replay-was-not-compared.md) only by its globals, so a program without reductions had no check. Nor had one whose nodes were all lost just after a quick checkpoint.

**Fix.** After each save, a node hashes the first tile that it computes in each phase that has no reductions, and sends that *fingerprint* to the node that keeps the tile's second copy. If the owner is lost,
that keeper computes the very same superstep again. If it gets another hash, the job stops in doubt. And while a checkpoint is written, each node computes its own sample again, which shows
whether it has turned wrong since the last audit. Neither holds the job up, so each needs a moment: of eight real nodes that were killed at various times, the two that died within about one kernel of the save went uncaught.
[Narrower cases stand](wrong-node-that-no-audit-meets.md).

**Test.** `Dispute.AWrongNodeThatIsLostIsCaughtThoughNoReductionShowsIt` and `AWrongNodeIsCaughtThoughAllAreLostBetweenTwoAudits`.

**Cost.** For each node: with each save, the hash of one tile and one small message for each such phase; with each checkpoint, one kernel of at most 0.2 s. Availability: a node that begins to err only
after the save, and then dies, stops the job too, since nothing tells when it began. There is a new message, and a dispute has a new field.
