# A leaver that was cut off with the last copy was not waited for, if the job knew of its deadline

**How it showed.** A test of the rules for leavers asked a node back with 10 to 20 s of notice, cut it off, and killed the other holder of its tiles. The leaver stayed for its copies.
But the job gave it up at its deadline and went back to step 0, in four runs of four. If the job had not heard of the notice, it waited, and kept the save.

**Cause.** A recovery waited for a node that was lost with the only copies, but not if that node was leaving. That was right while [leavers took their copies along](a-leaver-that-was-counted-as-lost-took-its-copies-along.md).

**Fix.** It waits for such a leaver as for any other node.

**Cost.** If the leaver has died, the job stands for up to 120 s before it goes back to its checkpoint.

**Test.** `Exits.AKnownLeaverThatIsCutOffWithTheLastCopyIsWaitedFor` in `tests/scripted/exits_test.cpp`.
