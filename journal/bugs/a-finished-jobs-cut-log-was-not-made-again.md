# A log that was cut after its job had finished was not made again

**How it showed.** An independent tester's script cuts a log again and again, and its last cut fell just after the job's end. `verify` named the log, and said to fetch it from a backup, though the history has every byte.

**Cause.** A finished job has no next stop. `accept-losses` mended files only in a copy, or if the publishing was behind.

**Fix.** `accept-losses` always makes again what the history has, and sets aside what it finds. `verify` advises it when that would mend every problem.

**Test.** `test_a_log_that_is_cut_after_the_end_is_made_again_as_verify_advises`.
