# A node that had been fenced off left with the last copy when it was asked for

**How it showed.** Found by a test of the core. Both holders of a tile were paused or cut off, and counted as lost, and the job waited for them. They got SIGTERM before they had joined again, and exited:
at their deadline, or within seconds if a kernel was still running. The job went back to step 0, though no node had died.
Reading the code showed a third way: a node was named in `bellows release` while it was cut off, and exited as soon as it heard so.

**Cause.** The rule of the last copy covered members, and leavers that knew that they were leaving. A node that was between two lives was taken to hold nothing, though it keeps its saved copies.

**Fix.** A node that is put out while the job is taking stock remembers that it may be missed. Until the ledger shows that the job has gone on, no signal and no deadline ends it. It joins again, and the job takes its copies however late it is.
One that learns only from its dismissal that it was asked for offers its copies like any other leaver.

**Cost.** Such a node can be late: by the rest of the job's wait, or for as long as it cannot read the ledger, and at most three minutes more. While its kernel runs, it stays for three minutes after the signal at most. A second Ctrl-C still ends it.

**A second fix.** One that had never heard the request did not know its deadline, and counted as due at once: one went after 22 s of its 120, with a second copy. The record now keeps a departed leaver's deadline, and the dismissal carries it.

**Test.** `Exits.NodesThatAreAskedForWhileFencedOffBringTheirCopiesBack` and the two after it, and `test_a_fenced_node_that_waits_for_its_kernel_keeps_the_last_copy_through_sigterm` in `tests/e2e/test_exits.py`.
For the second fix, `Exits.ALeaverThatNeverHeardItsRequestKeepsItsDeadline`.
