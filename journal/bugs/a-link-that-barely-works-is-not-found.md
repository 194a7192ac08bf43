# A link that barely carries heartbeats can hold the job

**Still open.** Found in the simulator.

**How it shows.** One of 24 nodes has a link that falls to 2 or 5 kB/s. In the next 15 failure timeouts one or two supersteps end, and no node is named. At 20 kB/s the node is found and put out. With 8 nodes, 2 kB/s holds the job too. Nothing saved is lost.

**Cause (read, not traced).** Enough trickles through for the node never to seem silent. While the job steps, only the node itself can find that its link crawls. For that a witness's timing must reach it, and its report must leave it, over that link.

**Not yet tried.** The coordinator could put out a node whose answers to pings are always slow, as it does in a recovery. But a link that is only full must never cost a node, so that needs a long test under others' traffic.

**Test.** `OpenLinkBugs.ALinkThatBarelyCarriesHeartbeatsIsFound`, which is expected to fail.
