# One controller for resizing

**The problem.** Each seed that failed in the simulator had been given a mechanism of its own. There were about two dozen, eight
of which could lengthen a superstep, and nobody could change one safely. **The choice** is one pure function, `rule()`, applied by
the coordinator at a boundary. Nodes only measure and report. **The number that decided it:** its first draft, with no tuning at all, passed every
scripted test but one that timed the head start, and 4,998 of 5,000 calm seeds. It stands. Three things that we had deleted had to come back in a smaller form, and this page says why.

The old design is `9af6f78`. The first version of the new one is `258e1b8`, and `3252012` has most of what follows.

## What went, and what answers for it

| Gone | What does its work |
|---|---|
| A working node held the barrier; a newcomer asked for a pace; the stepper waited for news; closing tiles; the head start | The coordinator holds the boundary until shadows have caught up, or the ruled time is up |
| Instalment, tolerance, impatience, shortfall | A debt is divided among the supersteps that are left to pay it in, and the first after the switch |
| The brake, in its three forms | Forwarded faces that lag are a debt |
| The last chance, and standing still | Standing still. A commit never leaves a deep debt now |
| Suspects, crawlers, slowness, allowance, trials | One verdict, "too slow", from one measured slowdown |
| Re-timing of crawlers, noticing pauses, orphans | A check expires after a superstep or two |
| Wishes and forecasts, by each future owner | The ruling says which resizes will still be seeding at the boundary |
| Renewal, with its own cost model | The ruling says "start afresh" |
| Three limits on seeds in flight | One limit on their age, at both ends |
| `--move-by stopping`, `storm`, `handover` | The benchmarks build them from `9af6f78` |

Holding at the coordinator is what made the rest simple. It is a closed loop: the wait ends when the report comes, so no estimate of a
kernel's cost decides how long it lasts. And it is safe by construction, since one clock times the whole superstep against one ceiling.

## Old and new in the simulator

The testbed's model, with 32 nodes of 64 MiB, supersteps of 4 s and 72 Mbit/s. Times are in seconds, one run each.

| Story | Old: stall, time | New: stall, time |
|---|---|---|
| Doubling | 0, 8.1 | 0, 8.1 |
| Doubling, skewed costs | 0.03, 9.4 | 0.02, 12.2 |
| Doubling behind 2:1 uplinks | 0, 20.3 | 0, 20.4 or 24.4, by the boundary |
| 16 newcomers in dribs: the slowest, at four moments of the saves' cycle | 0.02, 13.2 12.0 13.7 14.4 | 0.08, 13.9 11.4 12.1 13.0 |
| 25 back from 64 | 0.09, 15.6 | 0.09, 15.7 |
| 25 back from 32 | 0.17, 79.4 | 0.02, 79.0 |
| The same on links four times as fast, at two moments | 0.02, 24.2 and 19.6 | 0.03, 23.9 and 19.5 |
| 16 come and 20 go within 40 or 90 s: the longest wait of a newcomer | 54 and 69 | 27 and 28 |
| The same with skewed costs | 45 and 43 | 42 and 27 |
| A release asked for during a skewed drain: the estimate, for what it took | 629 for 46 | 42 for 45 |

## Old and new with real processes

Each run had an 8-core VM to itself, at `--scale 0.5`; all are in `journal/runs/round2-control.txt`. The default tiles grew between the two, so
the controller is not the only difference. `1cdeb0b` has the old bulk lane, and `16c7218` the new one. Each cell has the worst stall, and
then the time until the nodes were in use or released, in seconds.

| Scenario | `9af6f78` | `1cdeb0b` | `16c7218` |
|---|---|---|---|
| grow 32 to 64 | 0.41; 12.2, 8.83, 6.17 | 0.23; 17.7, 9.19, 10.7 | 1.11; 8.49, 9.87, 11.6 |
| grow-skew 32 to 64 | 0.26; 7.53, 9.59 | 0.68; 11.8, 14 | 0.32; 11.6 |
| dribs 32 to 58 | 0.00; 12.2, 14.1 | 0.01; 12.9, 12.8 | not run |
| shrink 32 to 64 | 0.29; 7.36, 8.78, 6.68 | 0.25; 11.7, 9.04, 10.6 | 1.10; 12.1, 10.1 |
| shrink 64 to 39 | 0.34; 15.7, 15.6, 15.2 | 0.51; 16, 15.6, 15.8 | 0.72; 15.3, 15.6 |
| deep 32 to 7 | 0.36; 74.7, 76.1 | 0.38; 77.1, 74.4 | 0.60; 72.8 |
| lean 32 to 7 | 0.15; 22.1, 19.8, 21.3 | 0.53; 22.9, 19.5, 22.5 | not run |
| grow-racks 32 to 64 | 0.02; 102, 117 | 2.72; 177, 216 | 3.43; 126, 158 |
| grow-racks2 32 to 64 | 0.11; 15.2, 16.8, 14.2 | 0.15; 15.6, 17.3, 14.4 | not run |
| tour 4 to 8 | not run | not run | 1.00; 7.02 |
| tour 7 to 3 | not run | not run | 4.19; 19.8 |

**The new design is no faster, and in several rows it is worse.** What we know of why:

- With skewed costs the larger tiles leave an imbalance of 1.57, where it was 1.12.
- Behind 8:1 uplinks a save in flight depressed the first rate that the ration saw, so it doubled twice and let every newcomer in. It is now held against
  the links' own rate too. Without any ration that grow never ended, in two runs of two, so the ration stays. At 2:1 it made no difference.
  One of the two runs at `16c7218` still stalled for 3.4 s there, which breaks the promise. [The cause was TCP's](uplinks.md#the-stall-of-34-s), and the ration has been mended again.
- At `16c7218` supersteps jitter at rest by more than the stalls that we are trying to measure. We take that for the cost of saves, and have not proved it.

## What had to come back

**Choosing whether to seed or compute first.** Without it a drain on fast links took 27 to 33 s in place of 20 to 24, as its last shadows
were checked only in one more superstep of 18 s. Worse, the time then depended on where the boundaries fell, and no formula that we tried got 4 of 32
releases within 25%. It is now two fields of the ruling. A leaver that computes from the low end, ahead of the seeds, also saved 2.5 s.

**Starting afresh.** We had hoped that admitting only young seeds would make it needless, and it does for slow links. But a receiver that is paused for
10 s owes 10 s however young its seeds were, and pays 1.5 s in each superstep of 13. With faulty newcomers, 25 seeds in 128,000 then stood still
for a deadline that fresh seeds would have met. It is now one comparison in the rule.

**Taking a seed again if it waited for the link.** Without it, 6 of 40 runs of one script missed their 55 s.

## Wrong guesses

- **A window that clocks itself.** Seeds were first admitted by how many had arrived in the last second. A save at the owner delays a seed without
  filling the link, the window fell to one, and the slowest newcomer took 15.2 to 17.2 s. The link's measured rate is now a floor.
- **Admitting by backlog,** as we had planned, was never needed. Early in a move a receiver has time to spare, and late in it a pause would only idle the link.
- **Paying lag like any other debt.** With supersteps of 1 ms there are 8,000 to pay in, so 8 s of lag earned 1 ms of waiting. Two tests with real
  processes failed, and no seed did. A third of the lag in each superstep then swung between 0.4 s and full speed, as the job outran the reports.
  A lag is now forgotten only by degrees. Those two tests take 12 s together.
- **Leaving it to the receivers to report lag.** Once, with real processes, a leaver queued 15 MB of faces for a link of 1 MB/s in 3 s before it was slowed, and was 4 s late.
  We did not see that again, and infer that orders or reports were stuck behind the faces. Pausing the receivers has the same effect, and is now a test. The coordinator counts overdue reports as lag.
- **A check that lasts.** A newcomer that matched, and then began to crawl, was committed on its old checks: 21 of 128,000 seeds with faulty newcomers.
- **Waiting for every slow receiver,** once the others could not hold the tiles, paced a drain by a crawler when a merely slow machine would have done.
- **One slow kernel as a verdict.** Simulated kernels vary by 2%. On a loaded machine healthy newcomers were set aside 0.1 s after their plan, again and
  again. A verdict must now last two supersteps.
- **Starting afresh at any time.** Its estimate went by the receiver's link, when the sender's was shared. Seeds that had taken 60 s were thrown away with 50 s left.
- **Older seeds in a drain,** so that no link would idle. Halving their age halved most stalls in the simulator, for under a second of most releases.
- **Correcting a node's load by the barrier's.** The two are measured differently on several threads, and 4 of 2,500 calm seeds never paid their debts.
- **A blocked owner.** It waited for word of a seed that had been corrupted, whose receiver had no slot left to ask again. Every wait needs an end.

## The other cures

- **Newcomers waited** for balancing, for a queue of leavers, and for a drain to end. Balancing now gives way, a queue holds up no wave, and a drain that is
  short of receivers takes them on. [The next section](#grants-among-reclaims) has what we did about the rest.
- **Estimates were too high** because they took the last superstep as the job's own, when an earlier drain had already lengthened it, and multiplied that again.
- **One drain waited for another** until 70 s were left, whatever it needed. It now goes by the rate that the drain ahead is getting. That cured 8 of the 8 such seeds that we had.
- **Balancing** is done only once what it would have saved, over censuses that agree, exceeds its cost. This is the rule for renting or buying skis.

## Grants among reclaims

A newcomer is to have work within 20 s, and one that came during a drain waited for all of it. Three rules changed that.

- **A wave is seeded beside a drain** that has receivers enough and time in hand. It commits after the drain, which never waits for it. The model has this case.
- **A leaver queues** if the drain under way is more than 2 s old while newcomers wait. Before, it had the drain planned again, and the newcomers' seeds went with it.
- **The queue waits for the waves,** while its deadline allows.

The stories are the testbed's model with 32 nodes, to which 16 come while 8 or 20 go, within 40 or 90 s. A cell has the least, the median and the most of 24 stories, for the
newcomer that waited longest in each.

| Costs | Before, s | After, s | The slowest release, median, s |
|---|---|---|---|
| Even | 26.1, 37.3, 48.8 | 18.5, 21.3, 34.2 | 46 before, 70 after |
| Skewed | 22.5, 28.7, 38.5 | 15.6, 19.7, 27.9 | 48 before, 72 after |

**So about half of such stories still miss the 20 s, and releases pay for the gain.** The slowest took 81 s of its 120. Over eight stories, the first rule alone gave 26 to 40 s,
the second alone 29 to 48, both 18 to 28, and all three 17 to 24. Keeping waves off the tiles of a drain's receivers was worse, at 18 to 37.

**Saves among grows.** A save gives way to seeds, so grows in a row left a job without one for 254 to 287 s. A save that has left work at risk for 90 s now
takes the right of way, and the gap is 119 to 143 s. Beginning it again as an urgent one threw away what had crossed, and was worse than doing nothing (244 s against 214).
Drains without end, each shorter than a save, can still starve it. Our cure for that left jobs exposed, and we dropped it.

## What the sweeps said of the rest

We switched off 16 mechanisms of resizing, one at a time, each against the scripted tests and 120,000 seeds, of which 2 failed with all on. We hoped to delete some, and deleted none.

| Without | Result |
|---|---|
| The waiting that a resize is still owed between its commit and its switch | 2,410 seeds fail |
| The bound on standing still | 2,270 |
| Allowing for machines that were measured as slower | 100 |
| Four that no test and no such sweep missed, together | 16 of 500,000 calm seeds, against 9 |

**A sweep of 100,000 cannot see what a million is judged by.** A mechanism that was removed on such evidence cost five stalls in a million, and [came back](fewer-ideas.md#what-was-removed).

## A job that stood still for nothing

The fault test in which a lone leaver makes faces faster than its link carries them failed in 3 runs of 24, with releases of 147 s where 30 were allowed. There were two causes.
Shadows that had fallen behind were seeded afresh, and the new seeds overtook the owner's hashes for the old ones. Those hashes then waited for a replay that would never come. In a running job
the next comparison clears them, but this job was standing still for its deadline. They are now ignored. Our first guess had been that a shadow lacked a neighbour's faces.

The other cause was that the job slowed down too late: the full link held up the very reports that should have said so. A late report now counts as lag. At first that applied only to drains, and 1 run
in 48 still failed, because a grow had filled the queue before the drain was planned. With the rule applied whenever leavers wait, 64 runs of 64 passed, the slowest in 9 s.
A million seeds at `511ead7` had the same four failures as before.
