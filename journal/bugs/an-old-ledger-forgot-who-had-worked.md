# An old ledger forgot that a wrong node had worked, and the job finished wrong

**How it showed.** In the simulator, a node computed wrongly for five supersteps, and the job was suspended. The ledger was then restored from an old copy.
The node came back, differed from a tile's owner, and was turned away as a harmless newcomer. The job finished with a wrong digest.

**Cause.** Only the ledger knew the names of the nodes that have had a hand in the answer.

**Fix.** Each layout in `JOB/layouts` has those names too, and a coordinator that finds the ledger behind takes them from the newest. The job then stops in doubt.

**Test.** `Dispute.NorIsItAfterTheLossOfTheLedger`.

**Cost.** A layout's file has one more field. Older files lack it, and are read as before.
