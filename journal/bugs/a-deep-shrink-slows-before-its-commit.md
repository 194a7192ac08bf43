# In a deep shrink, supersteps reach the new size's length before the commit

**How it showed.** When 256 nodes shrink to 56, supersteps go from 4 s to 18 s while the old layout is still in force. Promise 5 measures a stall from the slower size, and so allows that. Measured from the size in force,
which is what "no superstep stalls more than 2 s because of a resize" plainly says, it is a stall of 14 s.

**Cause.** The survivors compute their future tiles as shadows, beside their own.

**Still open.** One commit cannot avoid it, if it is to come only after the tiles have arrived. A survivor goes from 1 share to 4.57, a share takes 4 s to compute and 7.5 s to cross, and every cell changes in every superstep.
So each of the other 3.57 shares must have been computed by the survivor in the last superstep, or have crossed during it. In 4 + 2 s it can compute half a share more, and receive 0.8. That leaves 2.3.

A commit that came before those had crossed could almost fit: they need 17 s of a perfect link, or 21 s of a real one, and the first superstep after the switch may take 20.3 s. But a leaver's tiles would then be handed over unchecked, which is another design.
Several checked commits could do it. If each adds half a share, there are eight, with supersteps of 6, 8, ... 18 and 18.3 s. That is 102 s if each needs only one, and twice that if each needs two, before the save: too long for 120 s.
This is arithmetic, and none of it was run. The cost is time alone.

Even against the new size's length there is little to spare: a shrink from 16 nodes to 6 [stalled for up to 2.15 s](../cost-of-the-fixes.md) in three runs of nine, on a machine whose cores waited for their host. That was not traced.

**Test.** `Transfers.ADeepShrinkKeepsItsSpeedUntilTheCommit`, in `tests/scripted/transfers_test.cpp`, which is expected to fail.
