# A very large halo killed the node that had to send it

**How it showed.** A program with 2 MiB in each cell ran well on one node. When a second joined, the first exited with all the state.

**Cause.** What a tile gives to one neighbour travels as one message, and no message may exceed 144 MiB. Nothing said so until one was sent.

**Fix.** A tiling in which that halo would exceed 140 MiB is refused when the job is created or amended, with the advice to use smaller tiles.

**Test.** `Schema.RefusesAFaceThatNoMessageCouldHold`.

**Cost.** Such a program no longer runs on one node either. A suspended job of that kind is refused unharmed, and can still be exported.
