# `amend` skipped the rest of an iteration

**How it showed.** Found by a tester of programs. The loop shortened its last time step to fit the end, ran a drift, and returned there, before the kick. The finished job was amended with a later end.
One kick was never run, and two fields stayed half a step apart, as in no run of either program.

**Cause.** The new program would have given that iteration a longer time step, so the iteration was left as it was, and the next one began. Nobody looked whether it had been whole.

**Fix.** The new body is run through that iteration once more, whatever its globals. If it then goes on to another phase in it, `amend` refuses. `--unchecked old-globals` leaves those phases out, which is right if they only prepare or report.
To run them with the job's globals would be a guess, since the body may work out more on its way to them.

**Cost.** Such a program must test for its end at the top or the bottom of its body, or be extended from an end that needed no short step.

**Test.** `TimeLoop.TheRestOfAnIterationThatTheEndCutShortIsNotLeftOutUnasked`.
