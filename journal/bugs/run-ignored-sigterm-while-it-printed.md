# `run` ignored SIGTERM while nobody read its output

**Found by** an independent tester of the operator's tools.

**How it showed.** `run` printed into a full pipe, and got SIGTERM. The job computed on, and the SIGKILL that followed left it with no checkpoint.

**Cause.** One thread both printed and looked for the signal. It even printed that it was stopping before it gave notice.

**Fix.** Another thread makes the write, and meanwhile the first goes on passing the signal to the nodes. No line is dropped. Polling the descriptor would have needed no thread, but a file on a hung mount always polls as ready. Lines are joined into writes of up to 64 KiB, so a thread is not started for each.

A second tester found that a ledger which died meanwhile was not started again, so that is done during the wait too. A second Ctrl-C still waits for the reader.

**Test.** `test_sigterm_while_nobody_reads_the_output`, in `tests/e2e/test_hindered_stops.py`.
