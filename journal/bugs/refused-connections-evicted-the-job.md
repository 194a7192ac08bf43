# One node whose connections were refused evicted the whole job

**How it showed.** A node was started on a second machine while the others listened on loopback, or a firewall rule appeared on one machine. Within two seconds
that node was coordinator, had counted four healthy nodes as lost, and had started the job again from step 0.

**Cause.** A refused connection was taken as proof of a death, and skipped every safeguard that a silence has.

**Fix.** A death is certain only if a node on the same machine finds that the process has ended. A node that is restarted passes such news on as it joins. Any other refusal is one
node's view. It deposes a coordinator only with a majority, or after a knock at the ledger has gone unanswered. It evicts a node at once only if the roll call is answered and the save can do without that node.

**Test.** `LastCopy.ANewcomerWhoseConnectionsAreRefusedDeposesNobody` and `AFirewallOnOneNodeCostsThatNodeAlone`, in `tests/scripted/last_copy_test.cpp`.

**Cost.** A crash on another machine is acted on up to 0.25 s later, and two that take the save after a failure timeout. For the loss of half the nodes, see
[the next page](a-minority-gave-up-the-save.md). Members and requests to join each have a new field.
