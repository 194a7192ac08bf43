# A node that was ten times as slow was never relieved

**How it showed.** With supersteps of 1.5 s, balancing began and did not commit, and there was no warning.

**Cause.** The plan also gave tiles to the slow node, which had no time for their shadows.

**Fix.** No node is given a tile that would make it as slow as the slowest is now. Such moves wait for a second round, in which the node has been relieved.

**Test.** `Proposal.BalancingGivesTheSlowestNodeNothingUntilItIsRelieved`.
