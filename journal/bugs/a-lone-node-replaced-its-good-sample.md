# A node that was left alone replaced its good sample by a wrong one

**How it showed.** Of two nodes with long kernels, one was released. The other later turned wrong, and finished the job with a wrong digest, in 3 of 3 runs. Found by a test of the core.

**Cause.** Such a node takes a fresh sample with each save, for those who may resume the job. It wrote each over the last, so in the end it had only a wrong one, with which it agreed.

**Fix.** Its latest sample goes beside its earlier one, and both are judged.

**Test.** `Dispute.ANodeThatWasLeftAloneKeepsTheSpecimenOfWhenItWasSound`.

**Cost.** One more tile in `JOB/audits`, and one more kernel at the end.
