# A kernel changed a field that it only reads, and saves missed the change

**How it showed.** A C kernel aged a material constant that its phase declared as read. Three undisturbed nodes finished with another digest than the same program alone.

**Cause.** C and Fortran get writable arrays. A save reuses the earlier copy of any field that no phase has declared a change to. Spot checks ran that very kernel, with their test for stray writes off.

**Fix.** Spot checks now look for writes to what is only read, halo included, and for writes beyond the array. Writes to the margin of a field that the phase changes are harmless, and pass.
And no save reuses a copy unseen: the owner first compares it with the live field. So a write in a single superstep stops the job at the next save, or at the last.

A halo is in no save, so one that has outlived a superstep is hashed after every kernel that reads it.

That left a write to a field which a phase changes again before the next save. Every node makes it alike. But it reaches no neighbour's halo, whereas a restore fills the halos anew, so the answer depends on the faults.

**Second fix: protection keys.** A field that has a halo, and that some phase only reads, gets a key, and the pool keeps each key's buffers on pages of their own. Around each real call the thread forbids itself to write to the phase's inputs, by one instruction.
At the first write, the handler hashes the cells and lets the write through. If the hash differs when the kernel returns, the job stops, and names the field.

| Option | Cost | Outcome |
|---|---|---|
| Hash all inputs before and after each kernel | 15 to 28% for a 7-point stencil of 128³ cells | Check mode does it on request |
| `mprotect` around each kernel | Kestrel took 1.9 times as long | No |
| A const pointer from `bellows_read` | Every C kernel breaks | It stops neither a cast nor Fortran |
| Copy a pinned field before any kernel reads it, and hash the faces | A save would stall for all of Kestrel's fields at once | Reasoned, not built |
| Keys, with a write as an error | 65 ns a call | It stops correct programs. gfortran copies a section of an array back after a call without `intent(in)`: a test of that crashed on a read-only page |
| Keys, with a hash at the first write | The same, and 2 µs and two hashes for a call that does write | Taken |
| Keys for fields without a halo too | Such a field goes live in the buffer in which it arrived, so each move and restore would copy it again. That is most of Kestrel's state | Reasoned, not built |

**Cost of the keys.** In a profile of Kestrel with 256 MiB, none of 38,000 samples fell in their code, and in one of `elastic`, whose fields nearly all have keys, 0.06% did. Separate pages could cost in other ways, so both ran five times with keys and without, in turns.
Kestrel took 7.3 to 9.1 s against 7.0 to 9.2 s, and `elastic` 1.55 to 1.77 s against 1.58 to 1.77 s. The machine was far too busy to show 1%. Only Kestrel's two wavefields have a key, and their buffers had slabs of their own before, by their size.

**Cost of the first fix.** Each save reads and hashes the unchanged fields once, off the compute threads. That was not timed apart; it is one pass over memory, where a changed field is copied, hashed and sent.
Hashing a constant field's halo added about 1% to that stencil, in tiles of 32³ cells, which is less than the runs differed.

**The rest is closed as a limit:** [line 2 of the contract](../../docs/limits.md#2-a-kernel-keeps-to-its-declared-cells-keeps-no-state-and-leaves-no-stray-bytes-in-padding). Keys need an x86 processor that has them, and Bellows takes twelve.
Fields that swap share one, so it is off while a phase changes either. In a field without a halo, a stray write changes the answer only if it falls between a save's pin and its copy, and that save is then used.

**Tests.** `SpotChecks.CatchAWriteToWhatIsOnlyRead...`; in `tests/e2e/test_slips.py`, `rare-write`, `rare-halo-write`, `test_a_write_to_an_input_between_two_changes_stops_the_job` and `test_a_write_that_changes_no_input_does_no_harm`.
