# The history said that a node behind a firewall had stopped

**How it showed.** A firewall refused a node's connections. Its `lost` event said "it has stopped", though it was alive, which sends the user to the wrong logs.

**Cause.** From another machine, a firewall's refusal looks just like that of a machine whose node has died. The coordinator gave the likelier cause as a fact.

**Fix.** It now says "its connections are refused", and "it has stopped" only if a node on the same machine has seen that the process is gone.

**Test.** `LastCopy.ANodeBehindAFirewallIsNotSaidToHaveStopped`.
