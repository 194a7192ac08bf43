# A node that is signalled before it has begun dies, or wakes in the wrong place

**How it showed.** SIGTERM came within 0.1 s of a node's launch, and killed it, where it should have exited with 0.
Another was paused as it was launched, and woke after the job had been suspended. It resumed the job.

**Cause.** A process can do nothing while the system is still loading it. It has no handler for the signal, and has not yet read the state of the job. So the second took itself for a node that had been started on a suspended job.

**Still open.** The first has no fix within the process, unless whoever starts it blocks the signal. The second would need the time of the launch and of the suspension by one clock, and has not been tried.
Such a node holds nothing, so nothing is lost. If a suspended job goes on, suspend it again.

**Test.** `test_sigterm_finds_a_node_ready_at_once` in `tests/known/test_breaches.py`, which is expected to fail. The second case has none.
