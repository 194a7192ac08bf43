# A pattern for files turned off the probe

An independent tester found it.

**How it showed.** A job had `--unchecked 'probe*'`, for its files `probe1.txt` and so on. It was resumed on a node that computed otherwise. That node was let in, and only an audit at the end found the difference, so all the job's work was in doubt.

**Cause.** Each word of `--unchecked` was matched as a pattern against the names of checks too. And a pattern was matched against the whole of a path, so `run*` also named all that lay below a folder `runs`.

**Fix.** A check of arithmetic goes only by its exact name. A pattern with no slash is for the last part of a name.

**Tests.** `test_only_its_very_name_turns_off_the_probe` and `test_a_pattern_for_files_turns_off_no_check`, in `tests/e2e/test_one_computation.py`, and `test_the_user_may_then_vouch_for_that_file_alone`, in `tests/e2e/test_fence.py`.
