# A checkpoint that proved damaged still stood in for cut-off holders

**How it showed.** An independent tester of partitions found it. One bit of the newest checkpoint was bad, and a short partition then hid both holders of a tile. The job went back from step 63 to the older checkpoint, of step 2, though all its nodes lived.

**Cause.** A recovery waits for no holder if the save is on disk. When that proved untrue, it thought again only if it had a whole save in reach. Beacons also left out any save that was on disk.

**Fix.** It thinks again whenever the best checkpoint is behind the reported save, and then calls the holders back. Beacons list all saves.

**Cost.** A recovery that meets a damaged checkpoint may wait for silent holders, as one with no such checkpoint does. A leaver still goes once the save is on disk, so it cannot be called back.

**Test.** `LongPartition.HoldersAreWaitedForOnceTheCheckpointProvesDamaged` and `SoTheyAreIfItWasTheOnlyOneAndTheyNeverHearOfTheirLoss`. `IfTheyAreDeadThatJobStillDoesNotStartAgain` guards what the fix must not change.
