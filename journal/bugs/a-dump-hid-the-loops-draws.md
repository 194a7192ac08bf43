# A dump hid that the loop drew random numbers

**Who found it.** An independent tester of the known leads.

**How it showed.** A loop decided by `rand()`, and also called `savetxt`, h5py, a thread, `fork` or a socket. Nothing was refused, and the digest was wrong after a resume.

**Cause.** No copy can repeat such an iteration, and no verdict acquitted.

**Fix.** The C library's generators already had stand-ins that count. A loop that draws, and has never seeded, now needs a copy that agrees. One that seeds is trusted as before. Other state of libraries has [a page of its own](a-dump-hid-a-librarys-state.md). In a script that runs alone, `rand()` is like that.

**Test.** `test_a_loop_that_no_witness_can_repeat_must_seed_what_it_draws_from` in `tests/e2e/test_strays.py`.
