# After a deadline, one loss took a superstep that was still called saved

**How it showed.** Leavers went at a short deadline, when their data had one copy elsewhere. `status` still showed the step as saved. One node then died, and the job went back to step 0.
A shrink to one node did the same with no deadline at all.

**Cause.** One copy elsewhere was enough at any deadline, and nothing took the word "saved" back.

**Fix.** The save is written as a checkpoint first, and leavers wait for that or for the second copies, whichever comes sooner. A short `--within` gives way to this, up to the job's own deadline.
Then the scheduler will take the machine anyway, so it goes if each tile has one copy, and `saved_step` is 0 until there are two. In case a waiting leaver is killed, the ledger names the
newer save that the survivors hold, so that a recovery can use it.

**Test.** `LastCopy.ALossJustAfterAShortDeadlineCostsNoSave` and `AShrinkToOneNodeWritesTheSaveFirst`.

**Cost.** A shrink to one node, or one on short notice, takes as long as a checkpoint. If neither the links nor the disk can take the save in 120 s, one loss before the repair still goes back to the checkpoint before.
