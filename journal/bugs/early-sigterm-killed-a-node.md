# SIGTERM killed a node that had only just been started

**How it showed.** A node that was asked back within a tenth of a second of its launch died of the signal, where it should have exited with 0.
On a slow mount that time was as long as the first reads of JOB took. Nothing was lost, since the node held nothing.

**Cause.** `bellows node` held the signal back only once it had read the job, and was about to start the program.

**Fix.** It holds the signal before any other code of its own or of its libraries runs, and exits with 0 within 5 s even if JOB hangs.
What is left is the time in which the system loads `bellows`, about 10 ms on an idle machine. No program can catch a signal before
it has been loaded. A scheduler that must have 0 even then can start the node with SIGTERM blocked.

**Test.** `test_sigterm_releases_a_node_that_has_not_started_its_program_yet` in `tests/e2e/test_exits.py`.
