# Python's watch missed a plugin's globals, and writes through pointers

**Who found it.** An independent tester of the program's rules.

**How it showed.** A function from `exec` or `runpy` kept a latch in a global. A C routine stored into a read-only NumPy array. Both gave another digest after a resume.

**Cause.** A function counted as the program's only if `sys.modules` had its module. An array had only NumPy's flag, which no pointer heeds.

**Fix.** A function is the program's unless it is an installed module's, and its globals are watched. The cells of up to 256 arrays are frozen as a C program's are. Each costs a call the comparison of its two ends, and hence the limit.

**Test.** `test_a_change_is_refused_in_python` in `tests/e2e/test_strays.py`.
