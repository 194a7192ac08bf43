# A value that the loop had set once was lost with its node

**How it showed.** A loop kept the first mass in a variable of `main()`, and used it from iteration 251 on. Alone it was stopped there. A job whose coordinator was released earlier finished, with another answer.
So can one whose loop switches a source on, once, if only another node's tile reads the switch.

**Cause.** [A variable that is set once](../hidden-state.md) may be a table, so it stops a job only when a result depends on it. By then the loop ran in a process that had never set it, and that agreed with its own copy.

**Fix.** [Two tests in a copy](../values-set-once.md) now tell such a value from a table as soon as it is set. And the decision that set it travels with the job, so that every node can compare itself with a copy that has the value.
[Two kinds of latch](a-latch-that-matters-only-elsewhere.md) remain.

**Test.** `add_values_set_once` in `tests/programs/keeper.cpp` and `set_once` in `saver.f90`, run by `tests/e2e/test_hidden_state.py`.
