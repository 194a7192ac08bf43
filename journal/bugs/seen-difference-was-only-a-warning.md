# A job saw two nodes differ, and finished with a wrong digest all the same

**How it showed.** A working node computed wrongly while a newcomer joined. The newcomer's shadow differed, the resize was aborted with a warning,
and the newcomer was given other tiles. The job ended as `finished`, with a wrong digest, whether the fault lasted or passed after a second.

**Cause.** A node was judged only once it was at odds with two *working* nodes. Newcomers were steered away from the suspect, a later agreement
erased the dispute, a resume erased all of them, and the end of the job never looked.

**Fix.** Both hashes go into the record, and the job cannot finish until the owner's has been borne out. A newcomer that differs again, where a third node agrees with
the owner, is retired. Otherwise the job goes back to its last save, which it has kept for that, and computes the superstep again on two nodes.
With no third node it suspends, and a resume does the same. If a node that has ever worked is the faulty one, going back is not enough, since nothing tells how
long it has been wrong: the job writes its save, and stops in doubt. [The protocol](../../docs/protocol-audits.md) has the rules.

**Test.** `tests/scripted/disputes_test.cpp`, and `bellows-sim --wrong-node`, which makes one machine err for good or for a while. The simulator also found that a machine
which had worked wrongly could come back as a newcomer, be retired as harmless, and leave its results behind. So the record now remembers who has worked.
And a newcomer that had been retired could be put to work unchecked by a resume. Its name now gets no tiles, [even if it is alone](wrong-node-resumed-the-job-alone.md).

**Cost.** Availability: one difference between two working nodes stops the job until `bellows amend` reopens it, and so does a faulty newcomer with the name of an earlier worker.
A newcomer that errs only once costs a rollback. If a save has overtaken the difference by then, it costs a suspension, and the work since an older checkpoint.
The record, the report and the final status have new fields.
