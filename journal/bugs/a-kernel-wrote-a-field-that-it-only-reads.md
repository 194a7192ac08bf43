# A kernel changed a field that it only reads, and saves missed the change

**How it showed.** A C kernel aged a material constant that its phase declared as read. Three undisturbed nodes finished with another digest than the same program alone.

**Cause.** C and Fortran get writable arrays. A save reuses the earlier copy of any field that no phase has declared a change to. Spot checks ran that very kernel, with their test for stray writes off.

**Fix.** Spot checks now look for writes to what is only read, halo included, and for writes beyond the array. Writes to the margin of a field that the phase changes are harmless, and pass.
And no save reuses a copy unseen: the owner first compares it with the live field. So a write in a single superstep stops the job at the next save, or at the last.

**Still open.** A rare write to the halo alone, or to a field that is changed before the next save, is left to the samples. To see it, every run would have to hash its inputs before and after.
Check mode finds it. `rare-halo-write` in `tests/e2e/test_slips.py` is expected to fail.

**Test.** `SpotChecks.CatchAWriteToWhatIsOnlyRead...`, and `rare-write` in `tests/e2e/test_slips.py`.

**Cost.** Each save reads and hashes the unchanged fields once, off the compute threads. That was not timed apart; it is one pass over memory, where a changed field is copied, hashed and sent.
