# A leaver that is cut off can stay past its deadline

**How it showed.** Nodes were cut off from the rest and from the ledger, or left with a link of 20 kbit/s, and then had SIGTERM. They were still there after 135 s, and went
when the network was mended. Each logged that it stayed because the node with the other copy of a saved tile "does not answer", or "is leaving too". The history had no warning.

**Cause.** A leaver does not go with what may be the last copy of a save, and one that was cut off could not learn otherwise. On the slow link the job had long made new copies and gone on without it.

**Fix.** It now [reads the history](cut-off-leaver-took-the-last-copy.md), and goes as soon as that shows that the job does without it.

**Still open.** It stays if JOB is out of its reach too, or full, or while the job waits for its copies, or if it was the coordinator and the ledger is away. To such a leaver, a job that needs its copies looks the same as one that does not.
So either it is late or saved work can be lost, and the work comes first. If the scheduler kills it, the job at worst goes back to its last checkpoint.
And if its coordinator falls silent in the moment of releasing it, it learns so only from the ledger, a few seconds late.

**It has become worse,** as the last run of `./run test known` found. Two cut-off leavers with both copies of a tile and 20 s of notice used to go on time, since the job gave their save up.
Now it keeps the save, and has them write it to JOB. But that begins only after 60 s unless the coordinator knows of a deadline, and they cannot tell it theirs. They went after 68 s. No fix was tried. They could note the deadline in JOB.

**Test.** `Exits.LeaversThatAreCutOffTogetherGoOnceTheJobHasGoneOnWithoutThem`, and `test_leavers_that_are_cut_off_with_both_copies_learn_from_the_history`. Its twin `..._go_on_time`, `OpenBugs.ALeaverThatCanLearnNothingGoesOnTime` and `ExitsExpectedToFail.ALeaverGoesOnTimeThoughItsCoordinatorFallsSilentAsItIsReleased` are expected to fail.
