# In a shrink, a save that spilled stalled a superstep for as long as the disk took

**How it showed.** Eight nodes shrank to two, each with memory for 2.2 times its new share, and a slow local disk. One superstep took 25 s, where 4 s is normal, with no warning.

**Cause.** The save that ends a drain copied every tile in one superstep. A tile that found no room for its copy was not computed until that, or an older one, had been written to the disk.

**Fix.** A new owner with no room fetches its copy from the leaver, in the background, and keeps what room it has for the tiles that only it can copy. The commit waits until that save has been ordered,
since afterwards the leavers compute nothing to fetch. The worst superstep above now takes 4.2 s. If the deadline leaves no time for this, or a survivor has no room to copy even the tiles that it had
before, [the superstep still waits, and a warning says so](a-deadline-can-force-stalls.md).

**Test.** `Transfers.NoSuperstepWaitsForADrainsSaveToSpill`, in `tests/scripted/transfers_test.cpp`. On real processes, in a minute: `test_no_superstep_waits_for_a_save_to_spill`, in `tests/known/test_stalls.py`.

**Cost.** Those tiles cross the link twice. The release above took 60 s, as it did before.
