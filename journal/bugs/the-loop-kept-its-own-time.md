# The loop kept its time in a variable of `main()`, and ran past its end

**How it showed.** The job was right until its coordinator was released. The successor's copy of the variable was still zero, so it ran 1,511 supersteps for 1,200, and finished.

**Cause.** A successor replays only the iteration under way, which such a variable seldom changes. Check mode ran the loop twice on the one variable, and saw it only if the end fell on the second run.

**Fix.** Each process remembers the first iteration that it decided. Once it has taken over or rolled back, it decides that again: after 1, 2, 4, 8... decisions, and always before the job may end.
By then the variable has moved on, the decision differs, and the job stops. A process that makes every decision once replays nothing: its answer is right, and a replay would itself move the variable.

**Still open.** A job does not compare the lines that the loop emits, and misses a private counter that matters only once in many iterations. Check mode finds both, by making every decision twice.
A job could do that too once it is interrupted, at twice the loop's time and with all that it prints doubled; that has not been tried. The last test of `tests/e2e/test_slips.py` is expected to fail.

**Test.** `TimeLoop.ABodyThatKeepsItsOwnTime...`, and `own-count` in `tests/e2e/test_slips.py`.

**Cost.** One iteration of the loop's own code is run some twenty more times in a million decisions.
