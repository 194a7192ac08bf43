# Links that crawl

A link that passes heartbeats and little else is no silence, so nothing found it. One such node held a superstep for 100 s, and
a coordinator behind one evicted healthy nodes. Now a node whose faces are late tests its own link against two other nodes, and is
retired if it is at least four times as slow. With real processes and the default timeout, a link cut from 16 to 0.3 Mbit/s costs
18 s, or 27 s if it is the coordinator's. The worst that we saw was 34 s, at 0.1 Mbit/s. This still stands.

## Finding the node

Late faces have four causes: this end crawls, the other end does, this link is full, or the whole network is slow. Only the last
option below was built; the others failed on paper, each on one of the four.

| Option | Why not, or why |
|---|---|
| The delay of pings | A full link has the same queue as a crawling one |
| Each node's rate, compared at the coordinator | While the job waits for the crawler, all carry as little as it does |
| A node's rate against its own past | Blames the busiest node when the whole network slows, and misses a link that was always bad |
| A speed test run by the coordinator | It must first find the node among 2,400, and may be the crawler itself |
| Each node tests itself, against two witnesses | Chosen. The coordinator only receives a confession, and the coordinator's own link is no special case |

The sample is judged against all that the node's link had to carry meanwhile, and not against its own size. That is what clears a
link that is full: a sample that shares it with twenty neighbours' faces is twenty times as slow, but the link has carried twenty times as much.

At rest the cost is one empty echo a heartbeat for each working node.

## What real processes showed

Five nodes of `kestrel` on 16 Mbit/s links with 50 kB queues, supersteps of 0.35 s, a failure timeout of 10 s. The time is from the
fault until the job had rolled back without the node. Each figure is one run. Those in brackets, and the first and last rows, are from
the first version, which waited for a second timing.

| The link falls to | A follower | The coordinator |
|---|---|---|
| 0.8 Mbit/s | stays: supersteps take 1.5 s, and faces are never 3 s late | 19 s |
| 0.3 Mbit/s | 18 s (16 s) | 27 s (38 s) |
| 0.1 Mbit/s | 28 s (40 s) | 34 s (26, 30 and 39 s) |
| 0.05 and 0.07 Mbit/s | 11 s, as a silence | 24 s, as a silence |

The simulator had passed most of the following mistakes.

- **Healthy nodes confessed.** A sample was known by the time at which it was sent, and the clock was read twice. The simulator's stands still within a turn.
- **The witnesses could not be reached.** The transport gives up on a connection that takes over 0.8 s to open, and the queue alone was longer. So the
  first witness is a neighbour in the tree, and the confession goes up the tree: those connections are open already.
- **Waiting for each timing before asking for the next** took 51 s at 0.1 Mbit/s, where a round trip is 15 s. Waiting for a second timing at all still failed
  one script in a hundred. Now the first starts the clock, and later ones can only stop it.
- **A crawling coordinator cannot reach the ledger,** so it could not retire itself. It now writes `sick` to the history, and stops anyway.
  At first it then asked to rejoin, to learn its verdict; but with no verdict in the ledger it was taken back.
- **A deposed coordinator held up the recovery** for over a minute. It could not open a connection to its new parent, and so could not test
  itself, but it answered pings in the end. A recovery now leaves behind a node that never answers quickly, if the save is whole without it.
- **The roll call's own pings** clogged a crawling coordinator's link, and delayed its test by up to 10 s (simulated). A round that fails is
  now followed by a rest, unless a verdict is waiting.
- **Two retirements at once lost the save.** One now waits for any other loss that is under way, and for the repair.

## The coordinator that blamed others

In both seeds (71550 and 70665) the job had two working nodes. The coordinator's own vote was then half of the job, so its roll call
could not fail. Three more flaws would have done the same in a larger job.

- Pings had no identity. A link with a 4 s queue brings a steady stream of old answers, and each was taken for a prompt one.
  The trial of a bad link had the same flaw, and evicted a node from a network that was slow for all.
- The roll call began 0.7 s before the verdict. If the link had just healed, it saw nothing wrong. It now begins when a child is late.
- After a failed round a suspect got 1 s. But a connection comes back only when its back-off has ended and its backlog has crossed.
  It now gets the failure timeout, and the constant is gone.

A heartbeat that acknowledges an order now counts as an answer too. A plain silence is found as quickly as before.

## What is left

A message that is older than the failure timeout still counts as a sign of life. So a link on which even heartbeats queue up without
bound is found only when they pause. In one simulated run of 96, with a link ten thousand times too slow, that took 12 timeouts.

## Chunks that the test did not count

When tiles moved onto lanes of their own, their bytes dropped out of the traffic that excuses a slow sample. They are counted again.
We hoped that this would cure the eight simulated runs in a million in which a healthy node is retired as crawling, and it cured none.
In the one that we read, the simulator charges 1.6 MB on the wire for each byte of a tile, so the node cannot know how full its link is.
They remain among the known failures.

## A silence taken for a crawl

Eight simulated clusters in a million retired a healthy node as a crawler. We first put that down to the simulator's scaling of bytes, and were wrong. In each, two partitions
followed one another. The witnesses' timing got through in the moment between them, and the samples, which were simply cut off, then looked slow. The test's clock now
stands still while the first witness, whose heartbeats a crawling link does pass, is silent. Ending the test at such a silence would be simpler, but
at 0.1 Mbit/s heartbeats have gaps too. In one of the eight a witness had also dropped the sample, as it had yet to hear that its sender was a member.

## A coordinator that left without being named

The first run of the fault tests on two busy cores found this one. A crawling coordinator stopped as it should, but the history said only
that it was lost, and not why. It can take its `sick` event back from the ledger, to write it to the history itself, only between two calls
of the ledger: 0.2 s in every 1.7 s. It looked once a second, and so could miss them all.
That was rare, since it usually knows beforehand that the ledger is out of reach, and then begins no call: 20 more runs of the same code all passed. A coordinator with a retirement to see to now looks every 0.05 s,
as it does for a verdict, and always before it calls again.
[One long call](bugs/a-crawling-coordinator-left-unnamed.md) could still outlast its whole wait.
