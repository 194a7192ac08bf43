# A wrapper script without `exec` kept signals from the node

**How it showed.** SIGTERM did not release the node, so its machine was never returned. After Ctrl-C on `run`, the nodes computed on without a ledger.

**Cause.** The process that `bellows` had started, and that the signals reached, was the wrapper's shell. The node was its child.

**Fix.** When the program describes itself, it checks that it is the command's own child. If not, `create` or `amend` refuses it, and says to use `exec`.

**Test.** `test_a_wrapper_that_would_keep_signals_from_the_node_is_refused` in `tests/e2e/test_commands_end.py`.

**Cost.** Wrappers that must fork, such as `time` or some container runtimes, are refused too. Put those around `bellows` itself.
