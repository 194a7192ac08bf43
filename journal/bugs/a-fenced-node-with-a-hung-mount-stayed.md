# A node that was fenced off while its mount hung kept its machine

**How it showed.** Found by an independent tester of the promises, in the round `twosick` 1402016. A node's mount of JOB hung, and a firewall then had it counted as lost. It neither rejoined nor exited in the 135 s that the round waited.

**Cause.** A fenced node lets its tasks end before it rejoins, for up to an hour. One of those hung on the mount. So it never came to [the rule that ends a joiner which cannot read JOB](a-joiner-with-a-hung-mount-never-exits.md).

**Fix.** That rule holds in this wait too. The node exits with an error once every look at JOB has failed for 120 s, provided that the ledger answers and shows no recovery that might need its copies.

**Wrong guesses.** We first staged it in the simulator, where it passes: the wait belongs to the real process. Then we took the look for a final status as proof that JOB can be read. That only lists folders, which still worked.

**Test.** `test_a_node_that_is_fenced_off_while_its_mount_hangs_gives_its_machine_back`, in `tests/faults/test_sickness.py`.

**Cost.** If JOB is out for all for two minutes, a node that was fenced off meanwhile must be started again. A ledger that may move, as under Slurm, is not believed without JOB, so there the node still waits for the hour, or for SIGTERM. The history [still calls it only `lost`](a-sick-node-can-go-unnamed.md).
