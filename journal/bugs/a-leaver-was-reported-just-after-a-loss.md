# A leaver was reported released just after a loss had left the save with one copy

**How it showed.** `test_kill[draining-coordinator]` failed once in four rounds on a busy machine: 14 tiles that the leaver had held were on one node, and the save was not on disk. No work was lost.

**Cause.** A leaver first goes from the tree, once the save has two other copies, and is reported a moment later. Nothing looked at the save again, and a holder died in between.

**Fix.** A leaver that has worked is not reported while a recovery or its repair is under way, unless the save is on disk.

**Test.** `Releases.ALeaverThatHasLeftTheTreeIsNotReportedWhileALossLeavesOneCopy`.

**Cost.** That machine comes back a repair later. The job no longer counts on its copies, so it is still reported at its deadline, whether or not the repair has ended.
