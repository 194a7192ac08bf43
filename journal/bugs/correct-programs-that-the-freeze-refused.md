# The freeze refused an archive, a spline, a lock and `--coverage`

**Who found it.** An independent tester of the program's rules.

**How it showed.** `run()` raised if a variable held an open `.npz`. A SciPy spline could not be evaluated. A Python kernel that put back an entry under a lock was stopped on two threads. So was any Fortran module that was built with `--coverage`.

**Cause.** `isinstance` asked the archive's helper for a `__class__` that it denies. SciPy asks for writable arrays that it only reads. The check did not wait for the other call. gcov's counters have `_MOD_` in their names.

**Fix.** Such an object is passed over. Arrays within a package's objects stay writable, and [the runtime freezes their cells](python-missed-plugins-and-pointers.md). On seeing a change, the check takes each of the program's locks and looks again. The counters are known by their prefix.

**Test.** `test_a_correct_script_runs` in `tests/e2e/test_strays.py`. `borrower-fortran` is built with `--coverage`.
