# Floating-point traps that main() set killed the runtime's own threads

**How it showed.** With traps as `-ffpe-trap` sets them, a healthy node died of SIGFPE during a resize. With the underflow trap,
`create` died.

**Cause.** Threads inherit the mode, and the runtime reckons with infinities and tiny numbers.

**Fix.** `run()` turns the traps off, and they are on again only during calls of the program's own functions.

**Test.** `test_traps_hold_in_kernels_and_spare_the_runtime`, in `tests/e2e/test_one_computation.py`.
