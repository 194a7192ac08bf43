# `bellows run` killed its job when it could not read JOB, or could not print

**How it showed.** One failed read of JOB, a long line of output while its standard output was on a full disk, or a closed pipe as in `run | head`, and `run`
exited. Its nodes died with it, and with them all that had been saved since the last checkpoint. `bellows ledger` and the batch scripts could end likewise.

**Cause.** `run` reads JOB some thirty times a second to tell the job's story, and any error there, or in printing, ended it. So did SIGPIPE.

**Fix.** Printing never fails a command, and a supervisor survives SIGPIPE. All that `run` only watches is in one function, whose failures are a warning and are tried
again. While it cannot read JOB it does not conclude that a node failed to start, or that the nodes elsewhere have gone. A batch script that waits for the rest of its core does the same.

**Test.** The first three tests of `tests/e2e/test_watching.py`.
