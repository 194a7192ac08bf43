# A difference that had been seen could be forgotten, and the job then finished with a wrong digest

**How it showed.** A job's only node computed wrongly, and a newcomer differed from it. The job was then resumed on sound nodes, from a checkpoint with the wrong results, and finished.
There were three ways: `bellows amend` in between; the loss of the ledger while no node lived; and a final status that was damaged.

**Cause.** An amendment dropped open disputes, since another program cannot repeat the superstep. The final status was to stand in for a lost ledger, but nodes that are killed leave none,
and `bellows run` removes it before its nodes start. And a final status that was pieced together from the history, with no disputes in it, overruled a ledger that had them.

**Fix.** A dispute ends only when it is settled, or when the job has stopped in doubt. One that can no longer be settled stops the job in doubt. The history, which is read
whenever the ledger is behind it, tells which are open. A final status counts only if it is newer than the ledger.

**Test.** `Dispute.AWrongOwnerIsNotForgivenByAnAmendment`, `...ByTheLossOfAllNodesAndTheLedger` and `...ByAFinalStatusThatIsDamaged`, and
`test_a_job_that_was_suspended_with_a_dispute_does_not_finish_in_silence`.

The fault tests end a job by amending it, so they now wait until its disputes are settled.

**Cost.** Availability: such a job stops even if the owner was right, until `bellows amend` reopens it. The warnings that open and settle a dispute now have a `node`.
