# In a shrink, storing a small frame waited for a whole spill

Found by an independent tester of frames, multigrid and particles.

**How it showed.** Four nodes shrank to two, whose scratch disks needed 11 s for a share. Each superstep stored under 1 KB a tile. One superstep of the drain took 7 to 17 s in place of 2.2.

**Causes.** There were five, and the nodes' traces showed one after another.
1. A survivor sets aside memory for all the coming tiles at once. The next frame then spilled, on its kernel's thread, until the whole shelf was within its budget.
2. Each blob that was shelved spilled two more ahead of need. A copy with 16 tiny frames thus spilled 34 large blobs, and each pin spilled three where one would do.
3. A pin with no room, which its superstep waits for, shared a thread with those copies.
4. Kernels queued for the disk, with their frames, behind a thread that was spilling anyway.
5. If the coordinator was a leaver, its successor counted the save's wait for room from the clock's zero, and so ended it at once.

**Fix.** Frames and copies spill in proportion to the bytes that they add, and pins only what they need, on the pins' threads. What another thread spills pays for frames, up to 1/256 of the memory. A successor waits for room from when it takes over.
The longest superstep now takes 2.6 to 2.8 s.

**Cost.** That release took 85 s on crowded cores, where it had taken 55 to 70 s. The job still warns that supersteps may stall.

**Wrong guesses.** The first cause was taken for the only one. The fifth showed in one run of three, and was first put down to a tally that is missing while the tree forms.

**Tests.** `Shelf.SmallFramesDoNotWaitForTheRoomThatComingTilesNeed` and the two after it. On real processes, `test_a_small_frame_does_not_wait_for_a_shrinks_spill`, in `tests/known/test_holdups.py`, which takes over a minute. Only that covers the third and fifth causes: a script for the fifth passed without the fix.
