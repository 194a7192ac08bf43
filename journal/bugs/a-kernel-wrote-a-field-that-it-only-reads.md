# A kernel changed a field that it only reads, and saves missed the change

**How it showed.** A C kernel aged a material constant that its phase declared as read. Three undisturbed nodes finished with another digest than the same program alone.

**Cause.** C and Fortran get writable arrays. A save reuses the earlier copy of any field that no phase has declared a change to. Spot checks ran that very kernel, with their test for stray writes off.

**Fix.** Spot checks now look for writes to what is only read, halo included, and for writes beyond the array. Writes to the margin of a field that the phase changes are harmless, and pass.
And no save reuses a copy unseen: the owner first compares it with the live field. So a write in a single superstep stops the job at the next save, or at the last.

A halo is in no save, so one that has outlived a superstep is hashed after every kernel that reads it.

**What remains.** A rare write to a field that a phase changes again before the next save is left to the samples. Every node makes that write alike, so it changes the answer only if a save or a move falls between the field's two changes.
The cells have no other copy then, and their pages are shared with the halo, so seeing it takes a hash of all inputs before and after every kernel.
That was tried on a 7-point stencil of 128³ cells: it took 15 to 28% longer, which every correct program would pay. Check mode does it on request.

**Test.** `SpotChecks.CatchAWriteToWhatIsOnlyRead...`, and `rare-write` and `rare-halo-write` in `tests/e2e/test_slips.py`. `test_check_mode_finds_a_stray_access_in_a_single_superstep` has the write between two changes.

**Cost.** Each save reads and hashes the unchanged fields once, off the compute threads. That was not timed apart; it is one pass over memory, where a changed field is copied, hashed and sent.
Hashing a constant field's halo added about 1% to that stencil, in tiles of 32³ cells, which is less than the runs differed.

**Still open,** and `test_a_stray_write_in_a_single_superstep_stops_a_job` is expected to fail. The manual warns of it in [line 2 of the contract](../../docs/limits.md#2-a-kernel-keeps-to-its-declared-cells-keeps-no-state-and-leaves-no-stray-bytes-in-padding). Protecting the input's pages around each kernel made Kestrel 1.9 times as slow. A const pointer from `bellows_read` needs a second type of view, which breaks every C kernel, and stops neither a cast nor Fortran.
