# Five hundred joins, and the coordinator's link

**The problem.** From 500 processes to 1,000 on links of 4.5 Mbit/s, newcomers worked after 45 s, and a recovery took 4 to 10 s. The simulator needs 18 s and 3.5 s. It has no handshakes, and its ledger is never busy.

**How it was seen.** Every node counted its bytes by kind of message and by second, and timed its calls to the ledger. Most runs were of half the job, with half the state and link rate, on 8 cores of a busy machine.

- A join takes 0.15 s of processor time, which was our first suspect. That is 2.5 s for 500 on 32 cores.
- Each newcomer made four connections with the coordinator: to ask whether the job runs, to test its MTU, to join, and to be pinged. The link was full, and the median test of the MTU took 2 s.
- After a loss, the order carries the whole layout of the checkpoint that was under way. It went to every child at every change, and took a third of the link for 15 s.
- The reports for a recovery took half of the link for 2.5 s.

**What changed.**

1. In a job of 32 workers or more, a newcomer tests its MTU against one of them, drawn from the last layout in JOB. If that does not answer at once, it goes the old way.
2. `bellows node` took a summary of the last 6 s, beside a runner's lock, for the coordinator's answer (863f274f). **That was taken out again,** after the figures here were made. A node that is dying or paused still holds its lock, so a start could skip the checks on a restored JOB. A test of such a restore failed once with it.
3. Batches of reports, and such orders, cross as zstd differences from the last on their connection (`net::Packing`).

| 250 to 500, then a crash; one run each | Before | After |
|---|--:|--:|
| The last join, after the request (s) | 10.6 | 7.8 |
| The median test of the MTU (s) | 2.0 | 0.1 |
| The longest wait for work (s) | 28.3 | 27.3 |
| Stall (s) | 0.70 | 0.42 |
| From the loss to the rollback (s) | 5.2 | 2.0 |
| From the crash to the next superstep's end, of which 2.5 are that superstep (s) | 9.1 | 5.8 |

The three were not measured apart. Only the third touches a recovery. The wait hardly fell: the wave was planned three times, and then committed as a whole, behind its slowest seeds.

## At full size

One run each, on 32 cores whose host was overloaded: they waited 2,700 s for it in 420 s. So the times settle nothing, and **the aims of 1 s, 20 s and 3 s are not shown.**

| | 500 to 1,000 | 1,200 to 2,400 |
|---|---|---|
| Joins | 61 in 4 s, and then none for 28 s | 77 in 3 s, and then six in 28 s |
| Then | All at work 70 s after the first join. The rollback came 1.9 s after a loss. 400 were released in 34 s | Dozens of healthy nodes were counted as lost. 262 newcomers could start no more threads on that machine, which ended the run before its crash and its release |

What broke first in both is [the ledger, under the newcomers' reads](bugs/newcomers-crowd-the-ledger.md).

## Newcomers leave the ledger alone

A newcomer finds the coordinator in the history, and now reads the ledger only for a reason.

| Reason | Why the ledger is needed |
|---|---|
| The coordinator refuses connections, or says that it does not coordinate | There may be a successor, or none |
| For a failure timeout it has not answered, and the history has not grown | The job may be dead. No node knocks or claims without a fresh read |
| The history has a final status | The job has ended, or is to be resumed |
| The coordinator has a member of the newcomer's name. It says so with a pong | That may be the newcomer's old self, whose death it can vouch for. One read is enough |
| It has not read for 3 to 6 failure timeouts, drawn from its id | The coordinator may have been deposed, while neither it nor the history knows |

Its pause between rounds is a quarter of the time for which it has asked, from about a second up to half a failure timeout.

**Options that were dropped.** One read for each newcomer would have been simpler, but it is still a burst of 1,200 just when the write is due. To count only the coordinator's answers as life fails when its link is full, which is when the crowd is there. The history's length costs nothing, as every round reads its head anyway.

**The cost.** A successor that only the ledger knows of is found after up to 6 failure timeouts, where it took a second. A newcomer that is walled off from a running job says so as late.

In a script, 40 newcomers wait for a coordinator whose writes time out. In the first 11.6 s they made 400 calls to the ledger, and now make none. In the next minute they made 2,650, and now at most 200.

With real processes: `bench/run.py thousand --set steps=56`, one run each, with the reads from etcd's own counters. **Other work shared the 32 cores, which were 99% busy in both runs, so only the counts can be trusted.**

| 500 to 1,000, a crash, then 400 back | Before | After |
|---|--:|--:|
| Load average in the grow | 250-350 | 170-360 |
| etcd's reads in the grow | 5,090 | 110 |
| What etcd sent in the grow (MB) | 181 | 6 |
| "The ledger does not answer", in all logs | 535 | 1 |
| The longest time without a join (s) | 58 | under 4 |
| The last join, after the request (s) | 68 | 24 |
| All at work (s) | 90 | 49 |
| The grow's stall (s) | 1.1 | 2.6 |
| Recovery, at a load of over 400 (s) | 4.5 | 12.5 |
| The release, and its stall (s) | 36, 1.8 | 37, 2.6 |

The stalls and the recovery were worse afterwards. No newcomer waits during the crash or the release, so we take that for the machine's noise, but one run cannot show it. The fewer reads and the longer rounds were not measured apart.

**The aims of 20 s, 1 s and 3 s are still not met.** The bottleneck has moved to the coordinator's link, which took in 370 to 590 kB/s, of 560, from the third second to the twentieth. The wave was also begun again three times, as more nodes came, and then needed 25 s.

## 1,600 processes

2,400 were not tried again. A node has 12 or 13 threads, and with the benchmark's own they come to over 15 for each. So 2,400 need 37,000, and that machine has ids for 32,768. That is why newcomers could start no more threads above.

800 to 1,600 (`--scale 1.6`) took up to 29,000 threads and about 45 GB, at a load of 350 to 1,500. **It failed.** etcd was no longer crowded, but [one coordinator after another was deposed](bugs/handshakes-choke-the-coordinator.md). Nearly all had joined after 130 s, and supersteps ended again after 286 s. Two nodes were then killed, and the rollback came 7 s later. The run reached its limit of 400 s before the release.

## 2,400 processes, on 48 machines

**The question.** Does a job of 2,400 real processes get through a grow, a crash and a release, when no machine is overloaded? One machine cannot say: it has too few thread ids, and at 1,600 its load hid the cause.

**The answer.** Not as it stood: a crash stopped the job for good. After two fixes it gets through with the right cells, but its release cost two rollbacks, and its coordinators were retired one after another.

48 virtual machines with three cores ran 50 nodes each, behind one link of 225 Mbit/s. Another had etcd, the client and the file server. JOB was on `sshfs`, with one mount for each machine and no caches.
The story is `thousand` with `--scale 2.4 --set steps=130`, played by `bench/machines.py`. Its crash kills the 50 nodes of one machine, which did not have the coordinator. There is one run of each version, and all three took 100 core-hours.

| | c47f2976 | A linear review: 641bc631 | And 128 probes at most: 4f60378e |
|---|--:|--:|--:|
| 1,200 to 2,400: the last join (s) | 86 | 61 | 72 |
| all at work (s) | 109 | 80 | 86 |
| the longest superstep, where 4 to 5 s is usual | 11 | 12 | 12 |
| From the crash to the next superstep (s) | never: 22 elections in 5 minutes | never: 4 elections in 2.5 minutes | 22, with no election |
| 960 back (s) | | | 116 |

Neither fix touches a grow, so its three columns show the noise.

**We had blamed handshakes, and were wrong.** The logs were full of dials that timed out. But in 210 samples of three coordinators' stacks, TLS hardly appeared, and 60% were in `Detector::review`.

1. After a loss, every member whose inventory was 0.7 s late was probed, which opened a case for it. With 49 dead nodes still in the tree, that was most of the 2,350.
2. Each case searched the list of members several times. Each that was due for a verdict also asked whether the save was safe, which searched that list once for every member. So one review took the cube of the job's size.
3. The coordinator was then silent for over a failure timeout, and was deposed. Its successor began with a recovery, and so at 1.

The simulator had shown a recovery of 1 s among 2,400, because its coordinator's own work takes no time, and a connection costs nothing.

**The first fix** gives the draft an index of its members, finds the suspects' racks and hosts in one pass, and asks about the save once for each round of the roll call. It changed none of 2,500 simulated runs. **By itself it gained nothing that a user would see.** Cases from different rounds still took 46% of the samples, and dialling 35%: a dial was given up and made again before the busy thread had looked at it.

**The second** probes only the first 128 late members, in the order of the tree. One that holds up others' reports comes before them, so it is still found. No job of up to 128 nodes changes. We did not run it without the first. `LargeRecovery` holds it; the first has no test, as only time can show it.

**What broke next.** The 50 were counted as lost after 14 s. The rest is [the crowded file server](bugs/a-crowded-file-server-cost-a-healthy-node.md), and [a new coordinator among thousands](bugs/handshakes-choke-the-coordinator.md).
We stopped the job at superstep 66, as it could not have ended in the time that we had. The export of its checkpoint of step 65 is byte for byte that of one undisturbed node. That is after the grow, the crash, the release, three rollbacks and ten changes of coordinator.
