# A stripped program could stall a release for one kernel's time

Found by an independent tester of the core.

**How it shows.** Three nodes have one tile each, whose kernel takes 4 s. Releasing one stalls a superstep for 5.4 s, or for 3.9 s with idle cores. The receiver runs a kernel twice, but only if the program is stripped. Keep its symbols, as `strip --strip-debug` does, or use smaller tiles.

**Likely cause.** Without symbols, `src/node/state/variables.cpp` takes the runtime's variables for the program's, and after any change `StateGuard` repeats calls. These were seen to change during the release: `kNothing` in `src/plan/owners/level.cpp`, and the thread-local `last_opened` and `__tls_guard`.

**A failed attempt.** Making `kNothing` local left both stalls as they were. `BELLOWS_OWN_DATA` cannot set a thread-local variable apart, nor the compiler's guard of one. The runtime would have to know the bounds of its own data without symbols.

**Fix.** Under [the freeze](../the-freeze.md) no call is repeated for a change, and a linker script gives the runtime's variables sections of their own.

**Test.** `test_a_stripped_program_repeats_no_kernel_in_a_release`, in `tests/known/test_stalls.py`.
