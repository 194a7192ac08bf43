# A replay's staged files were thrown away, and old versions kept for ever without saves

**How it showed.** Found by an independent tester of the files. After the loss of all nodes, an amendment or a `superseded` event took a restart file away for good. On one node, every old version stayed until the disk was full.

**Cause.** A version was known only by the name in its first record, and the replay's record was dropped as a repeat. What to keep was judged by the last save alone, which was zero if there was none.

**Fix.** Staged files are found by their step, size and checksum, so a replay's copy serves, and is kept like the first. The coordinator tells the publisher which supersteps have or are getting a save or a checkpoint, and only the versions of those are kept. A finished job keeps those of its older checkpoints, which it used to delete.

**Test.** `Published.AVersionThatAReplayHasStagedServesItsCheckpoint` and `Published.WithoutSavesACheckpointEndsTheNeedForEarlierVersions`.
