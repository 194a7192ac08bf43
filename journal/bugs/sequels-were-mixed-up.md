# Each probe's lines went to another probe's file

An independent tester of programs found it.

**How it showed.** `main()` opened `y0_p0` to `y0_p11`, and the loop changed them all to the next year's. After a handover or a resume, each probe wrote to another's file.

**Cause.** [A closed log is paired with its sequel](a-successor-wrote-to-the-first-log.md) by the longest common beginning of their names, which was the same for all.

**Fix.** Among those with the longest common beginning, the sequel is the one that has most of the same numbers. After that, the common end and the descriptor decide. It remains a guess.

**Wrong guess,** which another independent tester found. That the numbers could go first: `co.2` was then followed by `co2.3`.

**Test.** `test_each_probe_goes_on_in_its_own_file`, in `tests/e2e/test_next_process.py`.
