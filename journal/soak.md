# Does a long job grow?

A three-day job must not leak memory or descriptors. We ran one through 144,000 supersteps and 500 resizes, and nodes grew by
at most 0.3 MiB. Only etcd grew steadily, and it levels off below 40 MiB. This still stands, as `tools/soak.py`.

`tools/soak.py` keeps three nodes for the whole job. In each round one to four visitors join and are released, and
then it samples each lasting process. Saves are on, and there is a checkpoint every 10 s. The grid is tiny, so that
a leak is not lost beside the tiles. It fails if the last quarter's median exceeds the second's by 1 MiB, two
descriptors or one thread, or if the digest differs from a fixed-size run's.

## The first run

144,108 supersteps and 500 committed resizes in 412 s, on an overloaded machine. No node was lost, and the digest
was right. These are medians for each quarter.

| Process | Anonymous memory, MiB | Descriptors | Threads |
|---|---|---|---|
| coordinator | 5.1, 5.2, 5.4, 5.4 | 27 throughout | 8 |
| second node | 4.2, 4.2, 4.2, 4.4 | 23 throughout | 7 |
| third node | 4.2, 4.2, 4.2, 4.2 | 23 throughout | 7 |
| `bellows run` | 2.5, 2.5, 2.6, 2.6 | 8 throughout | 1 |
| etcd | 14.9, 19.3, 23.5, 26.9 | 18 throughout | 15 |

**etcd rose in a straight line.** We first put that down to its garbage collector, which a straight line does not
fit. It keeps its last 5,000 log entries for slow members, and 1,000 more until a snapshot. With 20,000 writes of
2 kB straight to a private ledger, it had 20 MiB after 2,000, 37 MiB after 6,000, and 36 to 39 MiB from then on.
So it is bounded by 6,000 records, which is more for a job with many nodes. The soak holds it to 64 MiB.

**The coordinator's 0.3 MiB** could have been a few hundred bytes for each visitor. Under heaptrack, after 280
visitors, none of its 40 largest sources of live memory was a table of nodes that had left, but for the record's
own bounded list of departures. The 40th held 3.4 kB. We found no leak.

**What did grow** was the time that `add` and `release --wait` took, since each read the whole history once. That is
probably why the first 155 rounds took 1.4 s each, and the last 95 took 2.0 s. They now read only its end. After
150,000 supersteps `add` took 0.40 s before that change, and 0.055 s after.

A second run, on commit 2a3277b, also passed: 197,764 supersteps and 500 resizes in 465 s. The coordinator had 5.1,
5.3, 5.6 and 5.6 MiB, and the other nodes 4.1 to 4.3 MiB. Descriptors were as above.

A third, on 6726bd9 and a VM with 8 cores, passed too: 102,147 supersteps and 500 resizes in 203 s. The coordinator had
5.5, 5.7, 5.7 and 5.8 MiB, the other nodes 4.6 to 4.7, and etcd 13.7 to 25.8. Descriptors were as above.

## Floods

Three nodes with 0.106 s supersteps, and one process that opened connections to all of them as fast as it could
for 10 s, keeping the last 6,000 open. One run, on the same overloaded machine.

| Each connection sends | Connections a second | Median superstep | Longest | Peak resident | Descriptors |
|---|---|---|---|---|---|
| (no flood) | 0 | 0.106 s | 0.114 s | 23 MiB | 27 |
| nothing | 10,700 | 0.108 s | 0.152 s | 23 MiB | 539 |
| the start of a handshake | 12,000 | 0.114 s | 0.148 s | 33 MiB | 286 |
| 9 kB of noise | 7,700 | 0.109 s | 0.148 s | no higher | 27 |
