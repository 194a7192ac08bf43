# Among a thousand nodes, resizes stalled and a drain's save did not end

Found by the benchmark of a thousand processes. The answers were exact, and nothing that was saved was lost.

**How it showed.** In `./run bench thousand`, 500 processes on links of 4.5 Mbit/s grow to 1,000, one crashes, and 400 are taken back. Both resizes stalled for 4.2 to 5.3 s. The drain committed after 22 s, but no save ended in the next 150 s. The leavers went at their deadline, with the save on disk and the job `exposed`.

**Causes.** They were found by counting every node's bytes, by kind of message and by second, in a run of 400 processes.

- *Ten keepers had half of all copies.* A tile counts as costly if it is a fifth of a node's work, and its copy then goes to a node that has cheap tiles to pass on. With four tiles to a node nearly all are costly, and nothing bounded what the few nodes with a cheap one were given. Their links were full for minutes while all others were idle.
- *Newcomers filled the coordinator's link.* Each tested the MTU with 20 kB both ways, and asked up to four times for the status of every node, 90 kB among 500, only to learn that the job runs.
- *So did reports.* Each future owner sent five a second, in batches so small that their headers weighed as much. A long order was repeated whole with every heartbeat.

**Fix.** For costly tiles a keeper takes a quarter more than its share, and no more. The test of the MTU fills one packet, and tells a full link from a fault before it asks for a status. A node that starts asks for a status without the list of nodes. Reports of mere progress come less often in a job of over 250 nodes, down to one in a heartbeat. An order of over 2 KiB is not repeated with each heartbeat.

In two runs on 32 idle cores, the release then stalled for 1.4 s, and the 400 went after 36 and 37 s, leaving two copies. The fixes were not measured one by one.

**Still open: the grow has no margin.** It stalled for 1.55 s in one run and 2.02 s in the other, so the test fails now and then. The runs' own jitter was 1.7 and 1.85 s.

**Cost.** Among 1,000 nodes a report waits up to 40 ms at each level of the tree. After a loss in a job with very few tiles to a node, the work may be less even until the next balancing.

**Wrong guesses.** The catalog, lost inventories and the releaser's quadratic loops were all suspected. In the slowest supersteps no turn of the protocol took over 20 ms of processor time. The simulator's tiles cost exactly the same, so it could not show the keepers.

**Tests.** `Keepers.AreEvenThoughNearlyEveryTileIsALargePartOfItsNodesWork`, where one keeper had 13 shares, and `tests/known/test_thousand.py`, which needs 32 cores. The first was seen to fail with the bound on a keeper taken out.
