# `amend` rewrote the clock of a finished job

**How it showed.** Found by a tester who wrote programs from the documents. The loop ran a phase, and then added the time step to the time. The job finished at 10 with steps of 1, and was amended to steps of 0.25.
It ended with a time of 20, and cells that had come to 20.75.

**Cause.** The new program runs the last iteration again, to say whether it is still the last. What it did to the globals after the last superstep took the place of what the earlier program had done, so the time became 9.25.

**Fix.** If the probe shows that every phase gives what it gave before, the new program could have made these cells, and all is as it was: the job goes on as if it had never stopped.
Otherwise, if both programs change a value after that superstep, and not alike, `amend` refuses until the user says which globals go with the cells. The probe shows nothing of lists or integers, so with those the kernels count as new.

At first the old value was silently put back. A tester showed that no such rule is right: it kept a time step of zero, which the old end had cut short, and the job went on for ever.
Another found that a large clock slipped through if each program changed another half of it, and that keeping the old globals skipped any further phases of that iteration. The first is now seen, and the second refused.

That still let a change through if the probe of the first superstep did not show it: with a first time step of zero, say.
So where the two programs would leave other globals, `amend` now probes both again: at the job's own step, with the globals from before and after its last iteration, and on up to 64 tiles. Unless all is alike, it asks.

**Cost.** Two more fields in the settings. A program that plans its next time step by its end, and cannot be probed, needs `--unchecked new-globals` to be extended.
`amend` runs `main()` three more times for such a program, once of them the old one's.

**Still open.** A change of the kernels that neither probe shows is taken for none: it acts only where cells have certain values, or in a few tiles of a large grid. So keep a time step in the globals, with its clock.
To ask at every amendment would refuse the commonest one, a later end.

**Test.** `TimeLoop.NewKernelsRewriteNoGlobalsOfAFinishedJobUnasked`, and `test_the_clock_of_a_finished_job_goes_with_its_cells` and the two after it in `tests/e2e/test_amend.py`. The case `hot` of the last is expected to fail.
