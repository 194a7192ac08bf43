# A change that a kernel put back reached other threads

**Who found it.** An independent tester of the program's rules.

**How it showed.** One tile halved the module's `dt`, took two half steps and doubled it again, as the manual allowed. On four threads, seven jobs of eight finished with a wrong digest.

**Cause.** The freeze looked only as a call ended. It saw the change, waited until that had gone, and let the calls count that had computed with it.

**Fix.** [Calls take turns](../calls-take-turns.md): the first write faults, and waits until no other call runs. Such a call costs its node's other threads their time, and so does one that only stores the same value again.

**Still open** for a page that cannot stay protected, because a mutex, a `shared_ptr`'s counts or a vouched variable lies on it, and under a sanitizer. A change there is refused if another call's end meets it while no known lock is held. One that comes and goes between two such ends passes, and so does any in a program that has locks of OpenMP or spin locks, which cannot be asked.
So does one to a Python object. Stepping over each harmless write would close the gap, at about 10 µs a write. Change a local copy instead.

**Test.** `tests/e2e/test_turns.py`. `test_a_brief_change_on_the_page_of_a_mutex_reaches_no_other_call` is expected to fail.
