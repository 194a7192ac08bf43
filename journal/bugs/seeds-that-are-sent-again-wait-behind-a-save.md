# A leaver can be late if a survivor falls behind after all its tiles have come

**How it showed.** In the simulator, two of four nodes were asked back within 90 s. No core was idle, and the tiles needed 20 s on the wire. The drain mostly took 75 s, but at times 107 s.
One like it, with the full 120 s, ran out of time: the job let the leavers go, and went back to its last save.

**Cause.** A drain's save begins as soon as the tiles have crossed. Its copying can put a survivor so far behind that it is told to fetch all its tiles afresh. But the save goes on, and has
as much right to the link as they have, so their second crossing takes three or four times as long as the first.

**Still open.** Three remedies were tried on 1,500 simulated drains with busy cores, of which 34 were late. Dropping the save for the tiles made 83 late, since it puts the survivor behind each time that it begins again.
Being slower to fetch afresh left 32 late, but not the same ones, and the job stood still more often. Ending the bound on transfers sooner left 34. [Without that bound](moving-bytes-stalls-supersteps.md) 33 were late.
To start no copy while a seed is on its way changed nothing in the scripted test: 98 and 114 s, against 97 and 108.
No answer was wrong, and no save was lost. More notice, or a spare core on each node, should avoid it.

**Test.** `Transfers.ASurvivorThatFallsBehindInADrainsSaveMakesNoLeaverLate`, in `tests/scripted/transfers_test.cpp`, is expected to fail.
