# A leaver that is cut off with the last copy is not waited for, if the job knows of its deadline

**How it showed.** A tester of the rules for leavers asked a node back with 10 to 20 s of notice, cut it off, and killed the other holder of its tiles. The leaver stayed for its copies.
But the job gave it up at its deadline and went back to step 0, in four runs of four. If the job had not heard of the notice, it waited, and kept the save.

**Cause.** A recovery waits for a node that is lost with the only copies, but not if that node was leaving. That was right while [leavers took their copies along](a-leaver-that-was-counted-as-lost-took-its-copies-along.md).

**Still open.** It takes two faults, and the job goes back to its last checkpoint. The likely fix is for `Detector::evict` to wait for such a leaver as for any other node. It was found too late to be tested.

**Test.** `ExitsExpectedToFail.AKnownLeaverThatIsCutOffWithTheLastCopyIsWaitedFor` in `tests/scripted/exits_test.cpp`.
