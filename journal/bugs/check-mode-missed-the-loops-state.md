# Check mode missed state that the loop kept

An independent tester of programs found it.

**How it showed.** A loop added to a sum on the heap, or called `rand()`, emitted the result, and appended to a log. Check mode passed it. As a job, it emitted about 210 wrong lines of 300 after a handover.

**Cause.** Since [a fix for closed logs](check-mode-repeats-the-loops-lines.md), the copy decided before the real run. Both began with the same memory, so they agreed.

**Fix.** A second copy decides after the real run. If it decides otherwise, or its replay contradicts itself, the process itself decides again and stops the program, as before that fix. If it merely fails, as for a file that has been closed, the first copy's word stands.

**Cost.** One more copy and replay for each superstep in check mode.

**Test.** `test_check_mode_finds_state_without_the_witness`, in `tests/e2e/test_loop_state.py`.
