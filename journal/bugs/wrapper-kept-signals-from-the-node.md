# A wrapper script without `exec` kept signals from the node

**How it showed.** SIGTERM did not release the node, so its machine was never returned. After Ctrl-C on `run`, the nodes computed on without a ledger.

**Cause.** The process that `bellows` had started, and that the signals reached, was the wrapper's shell. The node was its child.

**Fix.** When the program describes itself, it says whether it is the command's own child. If not, `bellows` stays above the wrapper, and hands a socket down to the node.
SIGTERM and SIGINT go through that, and the wrapper ignores them. The node dies if the socket closes, and sends its exit code back, so that a script's last line cannot make a failure
look like a release. A first fix refused such wrappers, but that is how most scripts are written.

**Test.** `tests/e2e/test_wrappers.py`.

**Cost.** One more process for each such node, and up to 0.1 s for a signal. To pause it, stop the `pid` that `status` gives. What the script does after the program counts against a release's time.
