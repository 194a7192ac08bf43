# After one long kernel, a switch stood still for as long again

**How it showed.** During a drain, one kernel took 12 s on a leaver. Two supersteps later, after that node had gone, the first superstep of a new layout took 12.3 s, with no fault.
The simulator showed the same course of events in about one scene of 200, with a second stall of 3 s.

**Cause.** The long kernel raised both the price of its shadow and the job's idea of a usual superstep. A commit promises its future owners a superstep of the length that was ruled then,
and that promise was kept in later supersteps too, until the switch. That the real run stalled in just this way is inferred from its events.

**Fix.** The promise holds for one superstep, and is priced afresh for each one after it. A usual superstep is the shorter of the phase's last two, as for [a light phase](a-light-phase-stalls-in-a-shrink.md).

**Test.** `Stalls.OneLongKernelHoldsNoLaterSuperstep`. The round that first showed it is in `tests/known/test_rounds.py`, but it seldom races that way.
