# `amend` skipped the rest of an iteration

**How it showed.** Found by a test of programs. The loop shortened its last time step to fit the end, ran a drift, and returned there, before the kick. The finished job was amended with a later end.
One kick was never run, and two fields stayed half a step apart, as in no run of either program.

A test of the first fix found the same with a loop that ends with a report: one more phase, which only sums. The extended job lost a time step, or half of one. With another report and the same end, it ran one too many.
A test of the second fix still got a time step too many, with the same end and another parameter; lost a line and a snapshot that came after the test for the end; and lost an increment of an `int`.
A test of the third lost those after a shortened last step too, and a frame for which a final snapshot of another series was taken.

**Cause.** The new program would have run the last iteration otherwise, so that was left as it was, and the next one began. Nobody looked whether it had been whole.

**A fix that fell short.** The new body was run through that iteration on trial, whatever its globals, and the next one began if it seemed to have no more to do. A shorter time step with the same end then looked like
a later end, and the job ended at 3.5 and not 3. A final snapshot ahead of a report was refused for nothing.

**Fix.** The body must repeat the iteration exactly, up to its end or to the start of a closing report, and goes on from there itself. Otherwise the next iteration begins only on the user's word.
See [`amend` guesses nothing](../amend-guesses-nothing.md).

**Test.** `tests/unit/grid/takeover_test.cpp` and `tests/e2e/test_amended_ends.py`.

**Cost.** A job whose last time step was cut to fit its end needs `--unchecked old-globals` to be extended.
