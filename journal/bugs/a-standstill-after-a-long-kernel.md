# After one long kernel, a switch stood still for as long again

**How it showed.** During a drain, one kernel took 12 s on a leaver. Two supersteps later, after that node had gone, the first superstep of a new layout took 12.3 s, with no fault.

**Cause.** Not established. The like lengths suggest that a superstep is held for as long as the last slow one took, as with [a light phase](a-light-phase-stalls-in-a-shrink.md).

**Still open.** It was seen once, and the same round did not show it again. Two ways in which one long superstep could set the pace of a later one have been closed: a resize now goes by the shorter of a phase's
last two supersteps, and what a commit counted on is worked out afresh if it misses its boundary. Whether either was the cause is not known. The cost is time alone.

**Test.** A round of `tests/known/test_rounds.py`, which is expected to fail when its processes race as they did. 32 scripted scenes like it did not show the bug.
