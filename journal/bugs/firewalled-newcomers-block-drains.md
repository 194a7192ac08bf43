# Newcomers behind a firewall block drains and recoveries

**How it showed.** Three granted machines could call out, but dropped every connection that came in. They joined, were put out, and joined again.
Each drain was planned onto one of them, and given up. After two losses the job enlisted them for its recovery, which then never ended.

**Cause.** A node is admitted on its own word, before it has answered anything. What is known against it is forgotten when it joins again.

**Still open.** The leaver now goes at its deadline, by the last resort, which costs a rollback. The drain and the recovery still do not end while such nodes keep coming back.
There was no time to try a fix. It would be to admit a node only once it has answered a call.
Until then, open the firewall between all nodes, or stop those that `bellows events` shows as joined and lost over and over.

**Test.** `OpenBugs.ADrainGoesAroundNewcomersThatCannotBeCalled` and `OpenBugs.ARecoveryGoesAroundNewcomersThatCannotBeCalled`, which are expected to fail.
