# `amend` skipped the rest of an iteration

**How it showed.** Found by a tester of programs. The loop shortened its last time step to fit the end, ran a drift, and returned there, before the kick. The finished job was amended with a later end.
One kick was never run, and two fields stayed half a step apart, as in no run of either program.

A tester of the first fix found the same with a loop that ends with a report: one more phase, which only sums. The extended job lost a time step, or half of one. With another report and the same end, it ran one too many.
A tester of the second fix still got a time step too many, with the same end and another parameter; lost a line and a snapshot that came after the test for the end; and lost an increment of an `int`.
A tester of the third lost those after a shortened last step too, and a frame for which a final snapshot of another series was taken.

**Cause.** The new program would have run the last iteration otherwise, so that was left as it was, and the next one began. Nobody looked whether it had been whole.

**Fix.** A finished job notes which phases of its last iteration changed a field. If none did, the new program runs that iteration anew, from its top.

Otherwise the new body is run through it on trial, whatever its globals. The next iteration begins only if the body ends this one after the same phases, or goes on where the old one ran only a report; if it asks for another iteration; if it changes no global that the old one had left alone; and if it has no line or snapshot there that the old one did not make.
If not, `amend` refuses. `--unchecked old-globals` goes on with the next iteration all the same.
To run the missing phases with the job's globals would be a guess, since the body may work out more on its way to them.

**Still open.** A finished job that is given a shorter time step and the *same* end makes one more step, if its body tests for the end at the bottom. On trial the shorter step falls short of the end, which looks just like a later end, and Bellows does not know which global is the time.
A job that makes a line in each step, and a final snapshot before its report, is refused for nothing; the option above is right for it.

**Cost.** Up to 27 bytes in a finished job's record. A program should test for its end at the very top or the very bottom of its body.
To extend a finished job with renamed phases, or with other reductions in them, now takes that option. So does one with a closing report that an older Bellows ran, or that first writes a field, and a job that is extended by less than one time step.

**Test.** `TimeLoop.TheRestOfAnIterationThatTheEndCutShortIsNotLeftOutUnasked`, `TimeLoop.AClosingReportCostsAnExtendedJobNoPartOfAnIteration` and the four after it; and `tests/e2e/test_amended_ends.py`, of which two are expected to fail.
