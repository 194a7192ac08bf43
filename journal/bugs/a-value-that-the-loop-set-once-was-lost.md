# A value that the loop had set once was lost with its node

**How it showed.** A loop kept the first mass in a variable of `main()`, and used it from iteration 251 on. Alone it was stopped there. A job whose coordinator was released earlier finished, with another answer.
So can one whose loop switches a source on, once, if only another node's tile reads the switch.

**Cause.** [A variable that is set once](../hidden-state.md) may be a table, so it stops a job only when a result depends on it. By then the loop ran in a process that had never set it, and that agreed with its own copy.

**Still open.** A run alone finds it, if it gets as far. Two cures have not been tried.
A copy could repeat the decision with the variable's page protected: code that builds a table does not store a second time, and these loops do. That would also stop a harmless loop index in a module, and a `first = .false.` outside its `if`.
Or the decision's input could travel with the job, and every node repeat it. That stops no correct program, but needs the protocol.

**Test.** `test_a_value_that_the_loop_set_once_is_missed_after_a_resume` in `tests/e2e/test_hidden_state.py` is expected to fail.
