# A wrong node that was alone at a suspension was never audited

**How it showed.** On real processes, one of two nodes turned wrong, and the other was lost. The wrong one computed a few supersteps alone, and the job was suspended. Healthy nodes resumed it, and finished with a wrong digest.

**Cause.** A node that is alone has no judge, so it took no sample of its work and owed no audit, though judges came later.

**Fix.** A node that has been left alone takes a fresh sample with each save, and leaves it on disk at a suspension. The job does not finish until that has been computed again, on another machine if there is one.
A job that has only ever had one node [was mended later](a-wrong-node-went-without-an-audit.md).

**Test.** `Dispute.AWrongNodeThatWasLeftAloneIsCaughtByThoseWhoResume`.

**Cost.** Such a node copies one more tile with each save.
