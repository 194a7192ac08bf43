# A kernel's floating-point mode reached a check's next call

**Who found it.** An independent tester of the changes since the last release.

**How it showed.** A kernel with `any_box()` left flush-to-zero on, as it may. It was stopped because calls on the parts of a box differed from one call.

**Cause.** The check made all its calls under one guard of the mode.

**Fix.** Each has its own.

**Test.** `test_a_mode_that_a_call_sets_does_not_reach_the_checks_next_call` in `tests/e2e/test_strays.py`.
