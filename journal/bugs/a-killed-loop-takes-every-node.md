# A time loop that got its process killed took every node, and the save

**How it showed.** An independent tester of the saves ran a job with short supersteps, one iteration of whose loop worked in 300 MB, which was over a scheduler's limit. All four nodes were killed in the same instant, and a resume began at step 0.
A double free in the loop did the same. And a long call of the loop [held up](a-long-call-of-the-loop-holds-a-recovery.md) the repair after one loss, so that a much later one took the save.

**Cause.** Under an [open order](../../docs/protocol.md#open-orders) every owner makes the same decision at the same moment, so both holders of every tile die together. The count of setbacks protects a save only from deaths that come one after another.

**Fix.** The loop's death is one fault that takes every owner, so [the disk is the second place](../the-second-place.md#open-orders). An order is open only while the reported save is on disk, and saves are reported from there while orders are open.

**Cost.** Such a job writes a checkpoint every 5 to 90 s, and reports saves no more often. With `--save-every` it writes as many as the disk takes. Such a loop still costs all nodes at once, and not one at a time.

**Test.** `OpenOrders.ALoopThatKillsEveryOwnerTakesNoSaveThatWasReported`. The simulator's checker `single_faults` looks at every open order.
