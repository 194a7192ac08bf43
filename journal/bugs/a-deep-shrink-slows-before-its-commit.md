# In a deep shrink, supersteps reach the new size's length before the commit

**How it showed.** When 256 nodes shrink to 56, supersteps go from 4 s to 18 s while the old layout is still in force. Promise 5 measures a stall from the slower size, and so allows that. Measured from the size in force,
which is what "no superstep stalls more than 2 s because of a resize" plainly says, it is a stall of 14 s.

**Cause.** The survivors compute their future tiles as shadows, beside their own.

**Still open.** One commit cannot avoid it. A survivor goes from 1 share to 4.57, a share takes 4 s to compute and 7.5 s to cross, and every cell changes in every superstep. So at the switch each of the other 3.57 shares
has either been computed by the survivor in the superstep before, or has yet to cross. Within 2 s it can compute half a share. The remaining 3.07 need 23 s on the wire. Even if they are computed as they come,
the first superstep after the switch takes those 23 s, against 18.3 s and the 2 s allowed. With no shadows at all it takes 26.8 s.

Several commits could do it. If each adds half a share, there are eight, with supersteps of 6, 8, ... 18 and 18.3 s. That is 102 s if each needs only one, and twice that if each needs two, before the save: too long for 120 s.
Two stages that hand tiles over unchecked, and compute them as they arrive, would fit, but that is another design, and gives up the check by replay. This is arithmetic, and none of it was run. The cost is time alone.

**Test.** `Stalls.ADeepShrinkKeepsItsSpeedUntilTheCommit`, in `tests/scripted/stalls_test.cpp`, which is expected to fail.
