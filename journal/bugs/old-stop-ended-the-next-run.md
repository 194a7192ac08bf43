# A stop that all nodes had died in ended the next run

**How it showed.** A job was stopping for a fault, and all its nodes died before it had written its save. The user mended the cause and started new nodes.
The job failed at once, with the old reason.

**Cause.** The decision to stop is kept in the ledger, and the new nodes carried it out.

**Fix.** A new node that takes over from a job with no living member drops that decision, as it already did for a suspension. A stop because results are in doubt stands.

**Test.** `Stops.OneThatEveryNodeDiedInDoesNotEndTheNextRun`.
