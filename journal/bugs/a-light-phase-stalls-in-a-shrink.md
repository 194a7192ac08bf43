# In a shrink, a light phase was held for as long as a heavy one

**How it showed.** A program took turns between a phase of 6 s and one of 0.05 s, and six of its eight nodes were asked back. Light supersteps, which need 0.2 s on two nodes, took 7 to 10 s, with no warning.

**Cause.** A resize was steered by one length of superstep, an average over all phases. So the heavy one was ended before the survivors had caught up, and the light one then waited for them.

**Fix.** A future owner prices each superstep by what the tiles' owners took for that very one, and the boundary waits by that price. Until some of it has been timed, the coordinator goes by the
shorter of the same phase's last two supersteps. A commit that misses its boundary has the next superstep priced afresh. And a node's patience is counted in the longest superstep of the resize:
counted in light ones, it ran out in the middle of a heavy one.

**Test.** `Stalls.ALightPhaseIsNotHeldForAsLongAsAHeavyOne` and the three after it. On real processes, in a minute: `test_a_light_phase_is_not_held_for_as_long_as_a_heavy_one`, in `tests/known/test_stalls.py`.

**Cost.** Two more numbers in a future owner's report.
