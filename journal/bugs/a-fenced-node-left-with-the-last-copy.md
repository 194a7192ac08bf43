# A node that had been fenced off left with the last copy when it was asked for

**How it showed.** Found by a tester of the core. Both holders of a tile were paused or cut off, and counted as lost, and the job waited for them. They got SIGTERM before they had joined again, and exited:
at their deadline, or within seconds if a kernel was still running. The job went back to step 0, though no node had died.
Reading the code showed a third way: a node was named in `bellows release` while it was cut off, and exited as soon as it heard so.

**Cause.** The rule of the last copy covered members, and leavers that knew that they were leaving. A node that was between two lives was taken to hold nothing, though it keeps its saved copies.

**Fix.** A node that is put out while the job is taking stock remembers that it may be missed. Until the ledger shows that the job has gone on, no signal and no deadline ends it. It joins again, and the job takes its copies however late it is.
One that learns only from its dismissal that it was asked for offers its copies like any other leaver.

**Cost.** Such a node can be late: by the rest of the job's wait, or for as long as it cannot read the ledger, and at most three minutes more. While its kernel runs, it stays for three minutes after the signal at most. A second Ctrl-C still ends it.

**Still open.** One that never heard the request does not know its deadline, and counts as due at once. So it may go before the save has two copies again: a tester saw one go after 22 s of its 120. The job reports `exposed`, and only a further loss just then costs work.
A cure would carry the deadline in the dismissal, which has not been tried.

**Test.** `Exits.NodesThatAreAskedForWhileFencedOffBringTheirCopiesBack` and the two after it, and `test_a_fenced_node_that_waits_for_its_kernel_keeps_the_last_copy_through_sigterm` in `tests/e2e/test_exits.py`.
`ExitsExpectedToFail.ALeaverThatNeverHeardItsRequestKeepsItsDeadline` is expected to fail.
