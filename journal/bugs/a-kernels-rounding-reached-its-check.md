# A kernel's rounding mode reached its own check

Found by an independent tester of the record against the promises.

**How it showed.** A correct kernel built a table at first use, and ended with another rounding mode set. The job was stopped as impure.

**Cause.** The table makes the guard repeat the kernel. That came before the call's end had put the mode back.

**Fix.** The mode is put back as soon as the kernel returns (`run_for_real` in `spot_checks.cpp`).

**Test.** `test_a_kernel_that_builds_a_table_may_leave_a_rounding_mode`, in `tests/e2e/test_loop_state.py`.
