# In a shrink, a light phase is held for as long as a heavy one

**How it showed.** A program took turns between a phase of 6 s and one of 0.05 s, and six of its eight nodes were asked back. Light supersteps, which need 0.2 s on two nodes, took 7 to 10 s, with no warning.

**Cause.** A resize is steered by one length of superstep, an average over all phases. So the heavy one is ended before the survivors have caught up, and the light one then waits for them.

**Still open.** Commit `b19cb6fe` priced each superstep by what its owners took for that very one, and the stall went. It was undone with [the bound on transfers](moving-bytes-stalls-supersteps.md), since it too kept newcomers waiting for longer than a test allows. The cost is time alone, and only during a shrink.

**Test.** `test_a_light_phase_is_not_held_for_as_long_as_a_heavy_one`, in `tests/known/test_stalls.py`, which is expected to fail.
