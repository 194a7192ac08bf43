# Idle connections used up a node's open files

**How it showed.** With a limit of 1,024 open files and `--bulk-listen`, a stranger's idle connections left a job with 3 checkpoints of 8,
and writes to the history failed.

**Cause.** Each of a node's two ports kept up to 768 connections that had not proved who they were, whatever the limit.

**Fix.** A port keeps at most a fifth of the limit for such connections.

**Test.** `SecurityTest.AFloodGetsOnlyAShareOfALowLimitOnFiles`, in `tests/unit/net`.
