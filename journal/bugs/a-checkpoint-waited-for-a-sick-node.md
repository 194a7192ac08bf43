# A checkpoint waited for ever on a sick node

**How it showed.** In the simulator, with sicknesses that last, about one job in 200 never finished, or never suspended. Nothing was lost.

**Cause.** Several waits had no end. A part stayed with a deputy whose mount hung. Two nodes each waited to be the other's deputy. With most mounts hung, no part counted as far behind.
A node whose copying thread hung could not hand its part over, and was kept for a repair that needed that very thread. Chunks that were lost unnoticed were never asked for again.
Two mounts that hung cleared each other, if a full disk had kept the other nodes from writing.
And a part was taken for lost with its deputy, though its own node still had it, which repeated a snapshot's superstep.

**Fix.** A part that hangs gets another deputy once no part has been written for a minute. One that its own node has failed at, and whose deputy hangs, fails the checkpoint, which is tried again.
No node is a deputy, or is waited for as one, if it is known to be sick. A part goes back to the node before, if its deputy goes. A part is handed over on another thread if the usual one hangs,
and the save is then written instead of repaired. Chunks are asked for again at half of the time after which the link is blamed.
A call that has hung for five minutes while another node finds the disk quick convicts. A node whose part has failed goes on trying, in case its disk mends before a deputy has the tiles.

**Test.** `HungMounts` and `SickCoordinator` in `tests/scripted/copies_test.cpp`, `Links.ChunksThatWereLostUnnoticedAreAskedForAgain`, `Checkpoints.ANodeWhoseMountMendsDoesNotWaitForASlowDeputy`, and seed 869 of `sim_snapshots`.
