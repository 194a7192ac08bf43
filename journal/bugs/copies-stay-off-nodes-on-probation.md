# Both copies stayed on one rack or host while the other's nodes were on probation

Found by [the check of the promises](../promise-check.md#members-files-and-the-hardest-resizes), on real processes. No save was lost in those rounds.

**How it showed.** A job has two racks, and one is cut off for 5 s. Its four nodes join again, and stay spares for 24 s, since they were lost of late. The 28 saves of that time had both copies on the other rack, and `status` did not say `exposed`.
So the loss of that rack would have gone back to a checkpoint, as if the spares had not come back. A probation can last ten minutes.

**Cause.** A node on probation keeps no copies, and the report of a save asked only for two nodes.

**Fix.** The copies still stay off such nodes: a keeper is a working member, and its next silence would cost a rollback, which is what probation is there to spare.
But the spares count as places that the job has. So those saves [go to the disk, and are reported from there](../the-second-place.md).

**Test.** `SingleFaults.ARackWhoseOnlyNeighbourIsOnProbation`, which loses the first rack in that time. It replaces a round in `tests/known` that asked for copies on the spares.
