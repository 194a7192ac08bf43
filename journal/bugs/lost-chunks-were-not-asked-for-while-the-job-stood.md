# Bytes that were lost while the job stood still were never asked for again

**How it showed.** A job was being suspended, and a node that could not write handed its part of the checkpoint to another. The link lost those bytes silently, and then mended.
The suspension still waited for minutes, and a leaver was late.

**Cause.** A node waits for bytes the longer, the longer the superstep has lasted. While the job stands no superstep ends, so that patience grew faster than the wait.

**Fix.** The age of the superstep now only puts off blaming the link. The bytes are asked for again after half a minute, or five usual supersteps, also if the suspension has leavers.

**Test.** `Ladder.ChunksThatAreLostWhileTheJobStandsAreAskedForAgain`, in `tests/scripted/ladder_test.cpp`.
