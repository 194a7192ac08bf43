# The simulator's chunks can be too large

**Still open,** in the simulator. Found by a developer who traced four failing [fresh seeds](../fresh-seeds.md).

**How it shows.** A save does not come (700038038), a healthy node is put out (700052654, 702004464), or a job does not end in the time allowed (710000817).

**Cause.** A scenario sizes its state by the first tile, which can be far below the mean. These states need 39 to 83 s to cross a link, where 20 at most are meant.
A simulated chunk is a whole tile, and pulls and grants wait behind it, so nodes hear nothing for a long time. Real chunks have connections of their own.

**What was tried.** With the size clamped, all four pass. That was not kept, since it lightens the workload of every such seed.

**Test.** None shows it now. All four seeds pass only because the protocol's timing has changed.
So `HugeChunks.*` in `tests/scripted` show the failed save and the eviction, with tiles that need 22 and 30 s to cross a link. Of 14 seeds of each script, five and two failed.
The first is expected to fail. The second's two seeds have passed since drains run side by side, probably by chance of timing.
