# On a full disk, a program that prints made no saves, and its leavers were held

**How it showed.** Once 512 KiB of output were waiting for the disk, no save counted. A leaver that had been drained was held for good.

**Cause.** A save may not count until the output before it is safe, since no replay would print it again. The ledger could stand in for the disk only up to that size. The leaver was waiting for a save.

**Fix.** Events that the disk refuses, the *arrears*, go down the tree to every working node, and a save counts once all hold them. So whoever has a copy of a save has the output before it.
A new coordinator collects the newest arrears before the job goes on, and logs what the history lacks. Saves now need neither the disk nor the ledger.

**Test.** `LastCopy.SavesGoOnWhileOutputWaitsForAFullDisk`, `LastCopy.ALeaverGoesOnTimeThoughOutputHoldsSavesUp`, and `Arrears` in `tests/scripted/output_test.cpp`.

**Cost.** While the disk refuses the history, each save sends all that is waiting to every working node. That is at most 8 MiB and a superstep's output, where the job stands still, as before.
There are two new messages, and a new field in tallies and inventories.
