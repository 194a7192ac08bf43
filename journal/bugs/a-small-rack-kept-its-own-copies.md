# A small rack kept its own copies, because a large one had to

Found by an independent tester who checked a record against every promise.

**How it showed.** A job ran on ten hosts in one rack and two in another, with default options. The small rack lost its power, and the job went back from a reported save to step 0. With little memory, five and two hosts sufficed.

**Cause.** Two nodes cannot keep the copies of ten, so the planner gave up on racks for the whole job. The small rack's nodes were then free to keep each other's copies. The argument for all or nothing, that one tile is enough to lose a save, holds for each rack by itself and not for the job.

**Fix.** Each rack that the others can keep with no more than their usual share is kept by them, whatever holds for the rest. The load stays even: the large rack's tiles fill the room that this frees.

**Test.** `Keepers.ASmallRackIsKeptByOneThatItCannotKeep`, which fails without the fix.
