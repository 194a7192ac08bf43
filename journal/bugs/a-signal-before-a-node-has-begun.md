# A node that is signalled before it has begun dies, or woke in the wrong place

**How it showed.** SIGTERM came within 0.1 s of a node's launch, and killed it, where it should have exited with 0.
Another was paused as it was launched, and woke after the job had been suspended. It resumed the job.

**Cause.** A process can do nothing while the system is still loading it. It has no handler for the signal, and has not yet read the state of the job. So the second took itself for a node that had been started on a suspended job.

**Fix.** A node compares its own age with that of the job's final status, which it takes from two of the file server's times. It does not undo a suspension that is younger than itself, by 0.1 s or more (1.1 s where files have whole seconds).
A process that has run other programs first, as a script that ends with `exec bellows node` has, counts as launched just now.
One that has only waited, as a shell does in `read`, cannot be told from one that was paused. It says that the job is suspended, and exits. Leave out the `exec`, and it resumes the job.

**Still open.** SIGTERM is blocked from `.preinit_array`, before any library's constructor. What is left is the 10 ms or so that the loader takes. A smaller program would shorten that, but none can close it,
since a signal that is waiting at `exec` kills before the first instruction. Only whoever starts the node can, by blocking the signal. Such a node holds nothing, so nothing is lost.

**Test.** `test_a_node_that_is_paused_at_its_launch_does_not_undo_a_later_suspension` and the one after it, in `tests/e2e/test_exits.py`. `test_sigterm_finds_a_node_ready_at_once` in `tests/known/test_breaches.py` is expected to fail.
