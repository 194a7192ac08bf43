# A node turned wrong and was lost, and its results stayed in the save

**How it showed.** A node began to compute wrongly after an audit, and died two saves later. The job went back to a save with its results in it, and finished with a wrong digest.

**Cause.** After a rollback, other nodes compute the lost node's last supersteps again. That is a second opinion which costs nothing, and it was thrown away.

**Fix.** The order carries a hash of the last globals before the rollback into the next era, and to a new coordinator. If the replay comes to other globals, the job stops in doubt.
This sees an error that a reduction has carried into the globals since the save. [Others stay unseen](wrong-node-that-no-audit-meets.md).

**Test.** `Dispute.AWrongNodeThatIsLostBetweenTwoAuditsIsCaught`, and the same for a coordinator.

**Cost.** Availability: a fault that began only after the save stops the job too, though the rollback has mended it, since nothing tells when it began. The order has a new field.
