# A leaver appended results that it had made from half a log

An independent tester of programs found it.

**How it showed.** The code after `run()` reads the job's log, and appends its mean to a campaign's file. Each node that left added a false mean.

**Cause.** Such lines look like [records from a buffer](a-leavers-own-buffer-was-dropped.md).

**Fix.** Nothing is a record that a leaver writes after it has opened an output for reading.

**Cost.** Those lines go to `NAME.left-out`, with its warning, since they may be buffered records all the same.

**Test.** `test_a_leaver_adds_no_result_that_it_has_made_from_half_a_log`, in `tests/e2e/test_next_process.py`.
