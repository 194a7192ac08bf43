# A change that a kernel put back reached other threads

**Who found it.** An independent tester of the program's rules.

**How it showed.** One tile halved the module's `dt`, took two half steps and doubled it again, as the manual allowed. On four threads, seven jobs of eight finished with a wrong digest.

**Cause.** The freeze looked only as a call ended. It saw the change, waited until that had gone, and let the calls count that had computed with it.

**Fix.** [Calls take turns](../calls-take-turns.md): the first write faults, and waits until no other call runs. Such a call costs its node's other threads their time, and so does one that only stores the same value again.

At first that left out Python's objects, and each page on which a mutex, a `shared_ptr`'s counts or a vouched block lay. One static mutex so exposed all of a program's small variables.
Now [such a page stays protected](../calls-take-turns.md#writes-beside-frozen-memory), and [a Python call that could write runs alone](../calls-take-turns.md#python).

**Cost.** About 6 µs for each write to such a lock, count or block, so 36 µs to take a mutex and let it go. A call that makes hundreds runs alone. So does a Python kernel that names a list or an object of its own, also while it waits in compiled code.

**A crash on the way.** In a stripped program the last page of the runtime's own variables was protected too, and the handler of a fault now wrote there. The linker script gives the next section a page of its own.

**What was undone.** The pages of vouched variables of up to 8 bytes were protected too, on the guess that Linux fills only larger ones. An independent tester of this fix broke correct programs with `waitpid(&status)` and `pipe(ends)`, and with counters in a signal's handler and a timer's thread, where SIGSEGV is blocked.
For that last reason, a lock that is taken outside a call also opens its page.

**Still open** for a page that Linux itself may write to, since that fails on a protected one. It holds an end of a vouched variable, or a mutex that is robust, lends priority or is shared with other processes.
The same goes for a page that threads of `main()` keep writing to or take a lock on, as they cannot take turns; for the ends of a NumPy array that compiled code writes to; and under a sanitizer.
A change there is refused if another call's end meets it while no known lock is held. One that comes and goes between two such ends passes, and so does any in a program that has locks of OpenMP or spin locks, which cannot be asked.
`BELLOWS_UNCHECKED_VARIABLE` gives a variable a page apart. Or change a local copy.

**Test.** `tests/e2e/test_turns.py`, and `StoreInstruction.*`. `test_a_brief_change_on_a_page_that_stays_open_reaches_no_other_call` is expected to fail.
