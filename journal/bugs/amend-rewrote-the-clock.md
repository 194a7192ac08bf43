# `amend` rewrote the clock of a finished job

**How it showed.** Found by writing programs from the documents. The loop ran a phase, and then added the time step to the time. The job finished at 10 with steps of 1, and was amended to steps of 0.25.
It ended with a time of 20, and cells that had come to 20.75.

**Cause.** The new program runs the last iteration again, to say whether it is still the last. What it did to the globals after the last superstep took the place of what the earlier program had done, so the time became 9.25.

**Fixes that fell short.** Putting the old value back in silence kept a time step of zero, which the old end had cut short, and the job went on for ever. Then the new globals were taken if a probe showed the
kernels to be alike: first at the first superstep, then also at the job's own, on up to 64 tiles. A change that acted only where cells had certain values still passed.

**Fix.** If the new program leaves other globals than the job has, `amend` refuses until the user says which go with the cells. See [`amend` guesses nothing](../amend-guesses-nothing.md).

**Test.** `test_the_clock_of_a_finished_job_goes_with_its_cells` in `tests/e2e/test_amend.py`, and `Amending.AClockIsNotRewrittenInsideAnIteration`.

**Cost.** A program that plans its next time step by its end needs `--unchecked new-globals` to be extended.
