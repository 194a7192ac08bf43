# A suspension waited for its superstep until the leavers were killed

**How it showed.** All nodes were asked back while a kernel hung, or a superstep took minutes. The job began to suspend, and still held its nodes after 120 s, with its save only in their memory.
A scheduler would then have killed them, and the save with them.

**Cause.** A suspension writes its checkpoint at the next boundary. [The last resort](a-release-needed-supersteps.md) was not prepared for a job that was already ending.
Nor was it if the ledger went away just as the suspension was decided, and so never took it.

**Fix.** If no boundary has come 40 s before the last deadline, plus the time of a checkpoint, the superstep is given up. The last save is written, and the job is suspended as of that.
A suspension that the ledger has not taken no longer counts as one.

**Test.** `Ladder.ASuspensionThatMeetsNoBoundaryWritesTheSaveInTime` and `Ladder.AllNodesGoOnTimeIfTheLedgerLeaves...`. The simulator found it, once it timed releases under faults too.

**Cost.** The work since the last save is done again after the resume.
