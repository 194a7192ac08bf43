# A slip or a difference that a node had seen died with it

**How it showed.** A node's check proved a slip, or as a judge it got another result than the owner. It was cut off, and died before the coordinator heard. The job rolled back, and finished.
Checks only sample, so the same need never show again.

**Cause.** Such a finding lived only in the node's report.

**Fix.** The node also writes it to `JOB/audits` at once, and takes a difference back when the record has it. The coordinator looks there when it takes office, when a node has gone, and before the job may finish.
A node that dies before it can send or write anything is no different from one that died before it looked.

**Test.** `Dispute.ASlipIsHeardOfThoughItsWitnessDiesUnheard` and `Dispute.ADifferenceIsHeardOfThoughItsWitnessDiesUnheard`.

**Cost.** One listing of a folder for each departure, and two at the end.
