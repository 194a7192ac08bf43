# Leavers stayed for ever, because one owner of the save had gone

**How it showed.** Three nodes of four were asked back while the job's disk was full, and the scratch disk of the fourth too. One went at its deadline, since others had its copies.
The job's disk then had room again, but the other two never left.

**Cause.** Only its owners could write the kept save as a checkpoint, so the job stopped trying once one of them had gone. No newer save could be made either.

**Fix.** A tile whose owner has gone is written by another node that holds it.

**Test.** `Ladder.TheSaveIsWrittenThoughOneOfItsOwnersHasGone`, in `tests/scripted/ladder_test.cpp`.
