# A static timer, a count of calls or shared scratch stops a correct program

The guard's developer found it while writing the rule. Nothing is lost.

**How it shows.** A loop adds up its time in a static variable, and only prints that. The job stops as impure, and names the variable. So does a table that one call builds, if others fall back to computing the same values.

**Cause.** The rule against counting in a variable goes by what a call does to memory, and not by its results.

**Why it stands.** Until its last call, `++calls` for a report is the same as `if (++calls == 1000000) kick()`. By then the count may have begun again on another node, so that no process ever gives another result, and no comparison can show the loss.
To go by results alone would thus turn this stop into a silent wrong answer, as it is for [a count on the heap](heap-state-can-be-lost-before-it-matters.md). Only the author knows which it is.

**How it ended.** It is now the rule, and no bug: [the freeze](../the-freeze.md) refuses every change, and `--unchecked NAME` vouches for the timer alone. `--unchecked statics` had turned off the checks of all variables and of the loop.

**Test.** The way `static-timer`, in `tests/e2e/test_loop_state.py`, is refused by name, and runs once it is vouched for.
