# A standstill was charged a drain's usual wait

**How it showed.** In both releases [on 256 machines](../256-machines.md), a superstep of 8 s was followed by one of 38 or 40 s, where 24 s was usual.

**Cause.** In a drain, each superstep waits for the survivors to compute their shadows. The shortcut for a near deadline dropped that wait, and stopped the job at the boundary instead.
The survivors did the same work in the same time, but it counted towards the next superstep.

**Fix.** A shortcut that replays keeps the usual wait while a shadow is behind. In a script, supersteps of 6.8 and 50.5 s became 27.0 and 30.4 s. The job gains no time by it, and the leavers lose none.

**Test.** `Transfers.ADrainThatStandsStillOnlyForItsUsualWaitDoesNotStall`. Six of its eight seeds failed before.
