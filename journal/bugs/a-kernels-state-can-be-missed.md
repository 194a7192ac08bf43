# A kernel's state on the heap, in many variables or in a library could be missed

A check of the promises found it on the heap, and the guard's developer found the rest by reading. The answer could be wrong in silence.

**How it shows.** A kernel leaves a value for a later call, and the job is resized or resumed in between. It finishes without that value, if that lay

- on the heap, or in a library that is the system's, is stripped, or is loaded after `run()`;
- beyond the bounds of the watch on variables, as the 150th of 300 flags does;
- in Python, inside a library's object or a cached result. That holds for the loop too.

**Cause.** Memory that has changed may be a cache. Only the same call in a process without it can tell, and only the one call that uses it shows a difference.

**What was tried.** [The loop](../loops-witness.md) has every call repeated so. For kernels that costs ten times the run, so check mode does it on request, and a job only samples.

**Fix.** With [the freeze](../the-freeze.md), nothing has to tell a cache from state: the call that changes either is refused, on the heap, in any number of variables, and in Python's caches and objects. The private state of a system's or a stripped library is [a limit](../../docs/variables.md#what-is-outside-the-freeze).

**Tests.** The ways `flag-on-heap` and `many-flags` in `tests/e2e/test_hidden_state.py`, and `cached-table`, `library-object` and their like in `tests/e2e/test_python.py`.
