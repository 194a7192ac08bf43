# `amend` rewrote the clock of a finished job

**How it showed.** Found by a tester who wrote programs from the documents. The loop ran a phase, and then added the time step to the time. The job finished at 10 with steps of 1, and was amended to steps of 0.25.
It ended with a time of 20, and cells that had come to 20.75.

**Cause.** The new program runs the last iteration again, to say whether it is still the last. What it did to the globals after the last superstep took the place of what the earlier program had done, so the time became 9.25.

**Fix.** If the probe shows that every phase gives what it gave before, the new program could have made these cells, and all is as it was: the job goes on as if it had never stopped.
Otherwise a value that both programs change after that superstep keeps what the earlier one made of it. One that only the new program sets, beyond the line at which the earlier one returned, takes effect.

**Cost.** Two more fields in the settings. With new kernels, or ones that the probe cannot run, a time step that the earlier program had shortened to meet its end is kept too, for one iteration.
The probe runs one tile, so a change that shows only in others is taken for none: a clock that goes by such a constant belongs in the globals, with its time step.

**Test.** `TimeLoop.NewKernelsKeepWhatTheLastIterationMadeOfTheGlobals`, and `test_the_clock_of_a_finished_job_goes_with_its_cells` in `tests/e2e/test_amend.py`.
