# A replayed command overwrote the result of the last few milliseconds

Found by the developer of the rules for a program's files, who read every comparison of a file's time with a clock.

**How it showed.** A loop ran `tail -n 1 log > lastN` after each of its very short supersteps. After a handover or a rollback, one of those files had a later line, in 2 jobs of 8.

**Cause.** [A replay puts back the files that were finished before it](a-replayed-command-overwrote-its-results.md), or before the turn that it leads to. Those moments were read from the coarse clock, which is up to two ticks behind. A file of the last 8 ms so passed for later work.

**Fix.** A replay that keeps files first waits until that clock has passed the present. So does a turn that changes files, if the clock has not yet passed the last turn with a command.

**Cost.** Up to two ticks, 8 ms at 250 Hz, after each turn with a command, and only if the superstep between was shorter than that.

**Wrong guess.** That it could wait as `create` does. Where file times are whole seconds, an independent tester found that 40 iterations then took 13 s in place of 1.3 s. So it waits only for the tick. On such a file system a replay can still misjudge the files of the same second, and no test shows that.

**Tests.** `QuickTurns`, in `tests/unit/node/finished_files_test.cpp`.
