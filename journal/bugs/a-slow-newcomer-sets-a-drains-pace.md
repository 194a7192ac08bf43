# A drain onto a very slow newcomer goes at its speed

Found by an independent reading of the promises' exceptions.

**How it showed.** Both nodes of a simulated job are asked back, and its only newcomer computes at a fifth of their speed. Supersteps take 6.4 s, where one healthy node would need 1.3 s. Other runs have seen 22 s.

**Cause.** That node must compute every tile.

**Still open.** No fix is possible, since no other node can. The job [goes around such a newcomer](../../tests/scripted/stalls_test.cpp) if it has a choice, and otherwise waits for it to recover until the deadline is near.
After that it could only keep the leavers too long, or suspend, which is a longer stall. The cost is time alone.

**Test.** `Transfers.ADrainOntoAVerySlowNewcomerKeepsTheJobsSpeed`, in `tests/scripted/transfers_test.cpp`, which is expected to fail.
