# The watchdog's last line was lost if the log was slow

**How it showed.** On a file system that was frozen for up to 0.6 s now and then, `test_sigterm_does_not_wait_for_a_long_main` found the node's log empty.

**Cause.** The watchdog writes from another thread, since the log may hang too. It gave that thread 0.1 s, and then ended the process.

**Fix.** It waits until the line is written, for 3 s at most.

**Test.** `test_its_last_line_is_not_lost_to_a_log_that_is_slow`, in `tests/e2e/test_exits.py`.
