# On a full disk, a program that prints makes no saves, and its leavers were held

**How it showed.** Once 512 KiB of output were waiting for the disk, no save counted. A leaver that had been drained was held for good.

**Cause.** A save may not count until the output before it is safe, since no replay would print it again. The ledger can stand in for the disk only up to that size. The leaver was waiting for a save.

**Fix.** The leaver now goes at its deadline, provided that every tile of the kept save has another holder.

**Still open.** Saves still stop until the disk has room. Nothing that was reported is lost by that, but the work since the last save is at risk, and after such a release the save has one copy.
A second node would have to hold the waiting output with the save. There was no time to try that.

**Test.** `LastCopy.ALeaverGoesOnTimeThoughOutputHoldsSavesUp`. `LastCopyExpectedToFail.SavesGoOnWhileOutputWaitsForAFullDisk` shows what stands.
