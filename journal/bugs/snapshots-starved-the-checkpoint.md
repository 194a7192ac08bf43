# Snapshots starved the checkpoint

**How it showed.** A program asked for snapshots a little faster than a slow network store could take them. A checkpoint that needed 4 s had not ended after 105 s.

**Cause.** A node makes one call to the shared disk at a time, in turn. A snapshot wrote megabytes in its turn, and the checkpoint one small piece. The least size of that
piece was worked out from how long a piece took, and not from how long it had waited for its turn.

**Fix.** Each piece makes up for the time that the last one waited.

**Test.** `PieceSize.IsDoneInTimeThoughEachPieceWaitsForItsTurn`.

**Cost.** On a store that is full of snapshots, pieces are larger, and snapshots get less of it while a checkpoint is written.
