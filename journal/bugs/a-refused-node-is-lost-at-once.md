# A living node is lost as soon as a firewall refuses its connections

**Still open.** Found by an independent check of the promises, in eight rounds.

**How it shows.** A firewall resets one node's connections for less than a failure timeout. The node is counted as lost, and the job goes back to its last save. A silence of that length would have cost nothing. The node may join again.

If the firewall is the coordinator's, a healthy node can be lost just as the refusals end. The simulator shows that in one seed of 1,000 with refusals, such as 1200130260. It has not been traced.

If the ledger is away, the loss can be written long after the refusals have ended: 32 s after them in seed 800030305. That seed passed for a time only because a later fault excused the same loss.

**Cause.** The machine of a process that has crashed refuses connections in just the same way. A majority believes that at once, if it has the whole save without that node.

**Why it stays.** The job is to step again 3 s after a crash. A node behind a firewall can show life only by its beacon, which may take 5.5 s. So one of the two promises has to give, and crashes are the more common.

**Test.** `OpenLinkBugs.AFirewallThatRefusesForAMomentCostsNoNode`, which is expected to fail.
