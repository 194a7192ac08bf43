# On NFS 4, snapshots can wait for a dead machine's lease

**Still open.** Found by the developer who mended [the same wait in a takeover](a-takeover-waited-for-an-nfs-lease.md), by reading. It costs only time.

**How it shows.** After a machine has lost its power, snapshots and the removal of old files may wait for up to 90 s. That has not been staged on a real server. In the simulator, with `movie.xdmf` held for 90 s, three snapshots that need 15 s took 94.

**Cause.** The server lets nobody replace or remove a file that a dead client has read until that client's lease has ended. Each snapshot replaces `movie.xdmf`, and the next one waits for it.

**No fix was tried.** NFS 3 has no leases.

**Test.** `SnapshotsExpectedToFail.TheyGoOnWhileTheMovieWaitsForALease`.
