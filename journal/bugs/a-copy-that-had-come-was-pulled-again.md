# A node aborted on a pull that it had put off, and no longer needed

Found by the simulator, in one of 100,000 [fresh seeds](../fresh-seeds.md): 1000720383.

**How it showed.** The coordinator crashed during a release. Just after the repair, as the drain began to move the save, a healthy node died of `std::out_of_range`. So one fault made a second.

**Cause.** A node puts off the pulls for a moving save until it has had its seeds. `Duty::cross_off` took a tile out of every list but that one, so the node later looked up a tile that it no longer awaited. By the code, a copy that an earlier revision of the goal had asked for can still arrive in that time.

**Fix.** `cross_off` takes the tile out of that list too. The sweep that did so at each new revision is gone.

**Test.** `sim_fresh_1000720383`, which aborts without the fix. The fix changes no timing before that point.
