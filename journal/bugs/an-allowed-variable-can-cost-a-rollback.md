# A variable that only some nodes set costs a rollback, and slows every kernel

Found by an independent reading of [the manual](../../docs/variables.md) against the promises.

**How it showed.** A kernel sets a static flag, so as to warn only once. The job goes back to its last save, and from then on repeats every kernel call. A simple stencil is ten times slower. The answer is right.

**Cause.** The nodes now differ in a variable, and the program may be one whose results depend on it, which would give [a wrong answer](a-latch-that-matters-only-elsewhere.md). The rollback lets the calls since the change be checked.

**Still open.** A harmless flag and one that a kernel reads once, much later, look the same until that call. So only to check every call tells them apart, and an exact answer comes first. No fix was tried: any sampling would let the wrong answer back in.
Make the variable local, set it in `main()`, or give `--unchecked statics`. The cost is time alone.

**Test.** `test_a_flag_against_repeated_warnings_costs_no_rollback_and_no_speed`, in `tests/e2e/test_relays.py`, which is expected to fail.
