# With the ledger away, `cancel` stopped the supersteps and let no node go

**How it showed.** Found by a test of the operator's tools. The command failed after 36 s. The job stood still and kept its machines, and `status` called it running.

**Cause.** The coordinator was asked, and waited for the ledger to take its decision.

**Fix.** If the ledger does not answer, the command ends the job in the history, as it does when no node answers. That deposes the coordinator, and every node leaves when it next reads JOB.
A test of this fix found that it told of step 33 when the job had reached 131, since the job went on while the command waited for the ledger. So the step is now taken from the history, once that is sealed.

**Test.** `test_cancel_needs_no_ledger_to_end_every_node` and the one after it, in `tests/e2e/test_exits.py`.
