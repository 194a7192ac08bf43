# Three calls of the C interface give live values after a failure

**Still open.** An independent tester found it, who checked a record of requests against each promise.

**How it shows.** Once `bellows_must_return()` is true, every call should give zeros or null pointers. `bellows_globals`, `bellows_step` and `bellows_iteration` answer as before. No wrong result was seen.

**Cause.** In `src/bindings/in_loop.cpp` they do not go through `ForeignCall::serve()`.

**Not taken.** To send them through it. Python's `loop.globals`, `loop.step` and `loop.iteration` use them unchecked, so a `finally` block would get a null pointer or step 0. A C loop that fetches its globals after a phase, without asking first, would crash at each rollback.

**Test.** `test_every_call_gives_zeros_after_a_failure`, in `tests/e2e/test_foreign_frames.py`.
