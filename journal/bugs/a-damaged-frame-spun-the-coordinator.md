# A damaged frame made the coordinator order checkpoints without a pause

Found by the simulator, in one of 11,000 [fresh seeds](../fresh-seeds.md) with frames: 1100004913.

**How it showed.** A job was down to one node, whose scratch disk had damaged a frame. Simulated time stopped. On two nodes, the coordinator sent 1,900 orders in ten seconds.

**Cause.** A checkpoint with a spoilt part is abandoned and tried again for a failure timeout, in case a rollback brings sound frames. The next try began at once.

**Fix.** It begins after a probe interval.

**What failed.** Another change altered that seed's story within the hour. Two scripts that damaged the scratch files and asked for a checkpoint passed without the fix, and were thrown away.

**Test.** The simulator now fails any job that begins over 30 checkpoints in a second. `sim_frames_5072` does so without the fix.

That seed also [stood for good](rare-waits-and-rollbacks-beside-many-faults.md) later in its story, and no longer does only because its timing has changed.
