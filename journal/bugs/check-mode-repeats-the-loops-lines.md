# Alone in check mode, the loop writes its own lines twice

Found by the developer of [the fix for streams' formats](a-replay-kept-a-passing-format.md).

**How it shows.** `BELLOWS_CHECK=1 squirrel precise-log 10` leaves 20 lines in its log.

**Cause.** Check mode runs each iteration a second time. Only a process of a job follows its files, which [a repeat](repeated-calls-wrote-twice.md) needs in order to hold writes back. [A kernel's lines](spot-checks-repeat-a-kernels-lines-alone.md) are repeated for the same reason.

**Still open.** No fix has been tried. Use `emit`, and run check mode in a folder whose files do not matter.

**Test.** `test_the_loop_writes_each_line_once_in_check_mode`, in `tests/e2e/test_loop_state.py`, is expected to fail.
