# A deadline took the second copy of a save

**How it showed.** Four of six nodes were asked back, on links and a store that were both too slow for the notice. They went on time. One survivor then died, and the job went from saved step 51 to step 0.

**Cause.** At the job's own deadline, one copy elsewhere was enough, on the ground that the scheduler would take the machine anyway. But `released` tells the scheduler that the machine is safe to take, and many would have waited.
The checks could not see it: `status` stopped calling the step saved, and the simulator excused any loss after `exposed`.

**Fix.** A leaver goes only if the last reported save is on two other nodes or on disk. There were four ways round that, and all are closed:

| Way out | Was | Is |
|---|---|---|
| Drained, at the last deadline | One other copy | The disk |
| Still has tiles, at the last deadline | One other copy | The disk |
| Back with its copies, after it was counted as lost | Released 15 s before its last deadline | Stays until the repair ends |
| Nobody can release it | It asked the other holder whether that stayed | The disk. The question and its answer are deleted |

**What failed.** A leaver that goes by itself needs the save on disk, so saves were first held back for the last third of any notice while the ledger is away. That made them late by 40 s for nothing.
A save now waits only until its predecessor is written, or while there is no time to write it too.

Leavers that stay also exposed a wait that the deadline used to end. After a drain onto one node, its save waited for the disk, and kept the one slot for saves though five newcomers had begun to work: no save came for 119 s. Such a save is now given up as soon as the job has a second node.

Our first rule for a leaver that goes by itself took a "whole" save to be on two other nodes. After a rollback onto one node it is whole on one, and two leavers went with the second copies of 43 tiles. The simulator now judges such exits too.

**Cost.** Such a release is late, and a warning says so. Of 12,750 seeds, 9,000 with ordinary faults failed as before (one), and 3,750 with several lasting faults had 8 late leavers, where they had 5.
With the ledger away and a store that needs over 90 s for a checkpoint, the next save overtakes each checkpoint, so the leaver waits for the ledger.

**Test.** `tests/scripted/second_copy_test.cpp`, and the simulator's check of saves, which no longer has the excuse.
