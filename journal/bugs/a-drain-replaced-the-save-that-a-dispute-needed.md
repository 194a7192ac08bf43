# A drain replaced the only save from before a dispute

**How it showed.** A newcomer differed from an owner while other nodes were being released, and left or died before that was settled. The job stopped, and could go on only by starting again from step 0.

**Cause.** A save of a disputed superstep waits for the verdict, but not if leavers need it. The earlier save was then dropped, and the job had no checkpoint.

**Fix.** While there are leavers and an open dispute, the kept save is written as a checkpoint if it is from before the difference. In 600 simulated cases, 4 jobs still did not get to their end, where 26 had not.
In the one that was traced, later checkpoints followed that one before the dispute was settled, and only two are kept. No answer was wrong.

**Test.** `Ladder.ADrainInADisputeLeavesACheckpointToGoBackTo`, in `tests/scripted/ladder_test.cpp`.

**Cost.** One more checkpoint in such a drain.
