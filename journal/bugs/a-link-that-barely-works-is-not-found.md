# A link that barely carries heartbeats can hold the job

Found in the simulator.

**How it showed.** One of 24 nodes had a link that fell to 3 kB/s. In four runs of six, two supersteps ended in the next 60 failure timeouts, and no node was named. With 8 nodes, 2 kB/s held the job too. Nothing saved was lost.

**Cause.** Enough trickles through for the node never to seem silent, so it has to find the crawl by its own speed test. Its parent's orders pile up on the link, and the witness's timing waits behind them.
The test was given up after four timeouts without a timing. The next had another witness, and its timing came later still. And a test that did get its timing took the gaps between messages for silences, which do not count.

**Fix.** A node notes when its orders come ever later. After a silence or a pause they come ever less late. While they trickle in this way, the test waits for its timing, and gaps count.

**Cost.** A silence that follows such a crawl can now count as part of it.

**Tried, and not kept.** Bare heartbeats from such a node cut the longest wait from 146 s to 106 s, but change the traffic beside every slow link.

**Test.** `Crawls.OneThatCarriesLessThanItsHeartbeatsIsFound`. The bug has not been staged on real processes.

**Still open.** The timing and the report must each cross that link behind its backlog. With a timeout of 4 s, the node was put out in all of 72 runs at 2 to 5 kB/s, but after up to 70 s at 3 kB/s, and 146 s at 2 kB/s.
`OpenLinkBugs.ALinkThatBarelyCarriesHeartbeatsIsFoundSoon` is expected to fail.
