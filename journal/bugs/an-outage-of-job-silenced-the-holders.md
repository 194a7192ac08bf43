# Holders were taken for dead because JOB had been away

**How it showed.** An independent tester of partitions found it. While a job waited for cut-off holders, JOB gave errors on all nodes for 25 s. Within a second of its return the job went back from step 32 to a checkpoint of step 2.

**Cause.** A look that could read no beacon counted as one that had found no life. And a beacon's age included the outage, in which its node could not have written it.

**Fix.** Such a look now fails. However long ago the last good look was, the next adds half a failure timeout at most to a beacon's age, or 2 s if that is more.

**Cost.** Where each look takes longer than that, dead holders are waited for longer: for four or five looks.

**Test.** `LongPartition.HoldersAreNotTakenForDeadWhileTheFolderFails`, with reads that fail and with reads that hang.

**A wrong test.** At first it passed without the fix. It asked a node for the saved step before that node had heard of the save, and so compared the rollback with step 0. Older tests of `LongPartition` did the same. All now ask the history too.
