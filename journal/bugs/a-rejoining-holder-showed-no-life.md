# A holder showed no life while it rejoined, and the save was given up

**How it showed.** An independent tester of the core found it twice. Both holders of a tile were cut off, and their mounts of JOB were stale or hung. They reached the ledger throughout, and yet the job went back to step 0.

**Cause.** The beacon belonged to one incarnation of the node. A fenced node waits for its disk calls before it begins the next, and was dark meanwhile. And the next had to read the ledger's address from JOB again.
We had [mended the same gap for kernels](holders-in-a-long-kernel-showed-no-life.md), by naming that one wait.

**Fix.** The process keeps the beacon changing between incarnations, in JOB and in the ledger, whatever it waits for. It also remembers the ledger's members.

**Cost.** While such a holder's mount hangs, the job waits for it, and says so. Kill the holder to go on from the checkpoint.

**Test.** `test_holders_with_a_bad_mount_show_life_while_they_rejoin`, in `tests/faults/test_silence.py`.
