# A small limit on the size of files killed nodes that share a machine

Found by an independent tester. Before there were rings, the same job finished on both nodes.

**How it showed.** Two nodes of four threads ran under `prlimit --fsize=2000000`. One died of `SIGXFSZ` without a word, which cost a rollback. The answer was right.

**Cause.** `Rings::make()` gives its `memfd` a size of 0.5 to 4 MiB by `ftruncate()`, and the kernel holds that to `ulimit -f`. A node makes rings for any peer at its own address, even one with another `--host-id`.

**Fix.** It asks `getrlimit()` first, and stays with TCP if the rings are too large.

**Test.** `test_a_limit_on_files_that_the_job_keeps_to_costs_no_node` in `tests/e2e/test_open_orders.py`.
