# A launch script's monitor ignored SIGTERM

Found by an independent tester of programs' habits.

**How it shows.** With `monitor & model; kill $!; wait`, the job finishes, but the script never gets past `wait`, and `run` does not exit.

**Cause.** A scheduler sends SIGTERM to all of a job's processes, and the script must outlive that for its node to leave in order. So it is started with SIGTERM and SIGINT blocked and ignored, and its children inherit that.

**Tried.** The guard's library gave SIGTERM back to each child of the script. `sleep 12 & model; kill $!; wait` then ended. But a SIGTERM to all of the node's processes now killed the `cat` of `model | cat`, which costs the node its output and its exit code. That is worse, and was not kept.

**Fix.** A tool is now given to [`--wrap`](../launching.md#wrapping-a-node), and starts with the usual signals. It need not outlive the scheduler's SIGTERM, since the node's exit code no longer passes through it. The `cat` above still dies, and the rest of the node's log with it.

**Test.** `test_a_wrapper_can_end_its_monitor`, in `tests/e2e/test_wrappers.py`.
