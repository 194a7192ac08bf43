# A variable that only some nodes set cost a rollback, and slowed every kernel

Found by an independent reading of [the manual](../../docs/variables.md) against the promises.

**How it showed.** A kernel sets a static flag, so as to warn only once. The job goes back to its last save, and from then on repeats every kernel call. A simple stencil is ten times slower. The answer is right.

**Cause.** The nodes now differ in a variable, and the program may be one whose results depend on it, which would give [a wrong answer](a-latch-that-matters-only-elsewhere.md). The rollback lets the calls since the change be checked.

**Fix.** A harmless flag and one that a kernel reads once, much later, look the same until that call. So [the freeze](../the-freeze.md) refuses both, and the author vouches for the harmless one by its name. Nothing rolls back or is repeated for a variable any more.

**Test.** The way `warns-once`, in `tests/e2e/test_hidden_state.py`.
