# A member that becomes slow holds a leaver

**Still open.** Found by an independent tester, when members had stretches of 384 supersteps. They have 128 now, which shortens the wait to a third.

**How it showed.** Three members ran on three nodes, and one member's supersteps grew from next to nothing to 0.5 s. A release of another node was estimated at 1 to 4 s.
In one run it took 109 s. In another it took 118 s, and the job went back to its last save. With one member, the same release took 1 s. `status` and `events` stand still meanwhile.

**Cause.** No halo holds one member back for another, so the quick nodes reach the stretch's end at once. A stretch is cut at the furthest superstep that any node has set out for, so the slow member must compute them all.
This is [the open part of an older bug](a-skewed-stretch-holds-the-job.md), but it lasts longer, and needs no grid that is worth skewing.

**What might mend it.** Let no node run more than some seconds ahead of the slowest. `BELLOWS_SKEW=off` avoids it, since stretches are then short.

**Test.** `test_a_member_that_becomes_slow_holds_no_leaver` in `tests/e2e/test_members.py` is expected to fail.
