# A newcomer whose connections were refused deposed a healthy coordinator

**How it showed.** In the simulator, a firewall began to refuse the calls of a node that had just joined. It took over as coordinator, and the job rolled back. That was 34 of 1,000 runs with such faults.

**Cause.** Such a node first knocks, by way of the ledger, and a live coordinator answers with a new version of the record. The node still heard the job's news, so it knew that version
before it read the ledger, and did not count it as an answer.

**Fix.** A knock counts as answered when it is no longer in the ledger.

**Test.** `LastCopy.NorDoesOneThatHasJoinedAlready`.
