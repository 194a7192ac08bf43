# After one long kernel, a switch stood still for as long again

**How it showed.** During a drain, one kernel took 12 s on a leaver. Two supersteps later, after that node had gone, the first superstep of a new layout took 12.3 s, with no fault.

**Cause.** Not established. The like lengths suggest that a superstep is held for as long as the last slow one took, as with [a light phase](a-light-phase-stalls-in-a-shrink.md).

**Still open.** It was seen once, too late to try a fix. The cost is time alone.

**Test.** A round of `tests/known/test_rounds.py`, which is expected to fail when its processes race as they did. 32 scripted scenes like it did not show the bug.
