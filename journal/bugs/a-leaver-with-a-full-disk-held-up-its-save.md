# A leaver whose scratch disk was full held up the save that was to free it

**How it showed.** In the simulator, one node of three to five was asked back. Its scratch disk was full, and no node had memory to spare for copies.
In 30 jobs of 30 a save waited 20 to 42 s in vain, and the release took 26 to 88 s where 3 to 33 s would do.

**Cause.** Since [a drain's save no longer spills](a-save-that-spills-stalls-a-shrink.md), a new owner with no room fetches its copy from the leaver. A leaver that cannot hold a copy gives it up,
and counts on the new owner's. Each counted on the other, and the tile had run on, so nobody had it. Only the limit on a save's wait ended that. The save before was kept throughout.

**Fix.** A leaver that is asked by the new owner for a tile that it has given up fails the save at once. In the next, new owners make their own copies, even if those must spill.

**Test.** `Transfers.NoSaveWaitsForCopiesThatALeaverWithAFullDiskCannotHold`, in `tests/scripted/transfers_test.cpp`.

**Cost.** Such a release still has one save that fails, with a warning. In 29 of those 30 jobs that cost 2 s at most, and in one 13 s.
