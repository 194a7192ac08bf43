# With `--together`, srun can hold machines whose nodes have died

**Still open.** Found by the developer who mended [the same wait for an allocation of one machine](../slurm.md#an-srun-that-outlives-its-node). It costs only time.

**How it shows.** Something connects to a port of srun's, and sends a few bytes. All nodes of the allocation then die. Its machines are still held a minute later, and another core is asked for only after 48 s.
Without that connection they are free within seconds. So they are after `suspend`, with it or without.

**Cause.** srun waits for the rest of the stray message. A batch script can see that the node on its own machine has gone, but hears of the others only from srun.

**No fix was tried.** Leave out `--together`.

**Test.** `tests/known/test_held_srun.py` is expected to fail.
