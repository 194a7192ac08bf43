# A silent spare cost a checkpoint for every save

**How it showed.** A test of the fixes for leavers paused etcd and a spare for 40 s. The job went on computing, and wrote 25 checkpoints.

**Cause.** While the ledger is away, the job [writes its save for a silent node](cut-off-leaver-took-the-last-copy.md), which may be a leaver. A working node that is silent stops the job, so there is one save to write. A spare does not.

**Fix.** Only working nodes count, since only they have copies.

**Test.** `Exits.ASilentNewcomerIsWorthNoCheckpointWhileTheLedgerIsAway`.
