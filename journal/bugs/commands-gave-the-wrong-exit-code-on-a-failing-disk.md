# Commands gave the wrong exit code on a failing disk

**How it showed.** `status --json` and `layout` exited with 0 when their output went to a full disk. And if JOB's disk failed just after `amend` had taken effect, `amend` exited with 1 and a bare error,
as if the job were as before. The second was found by failing each disk call of each command in turn.

**Cause.** Printing had been made unable to end `run`, and so could end no command. `amend` read JOB once more for its last line, and let some kinds of error through.

**Fix.** The commands whose output is their result check that it was written. After its one write, no failure changes what `amend` says; if it cannot tell whether that write took effect, it says that.

**Test.** `test_a_command_whose_result_cannot_be_printed_fails` in `tests/e2e/test_watching.py`; `test_an_amend_that_took_effect_says_so_though_the_disk_then_fails` in `tests/e2e/test_one_writer.py`.
