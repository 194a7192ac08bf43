# The simulator, and what it found

The promises must hold whichever fault meets whichever moment, and failures of real processes are rare and do not repeat. So
we run the shipped protocol in one thread, under a simulated network, clock, disk and etcd, all drawn from a seed. Of the
first 1,000 seeds 161 failed, and by the end of the first version 8 in a million did, none on a wrong answer. After the second version's changes 35 do. This still
stands, and it has found more bugs than anything else that we built.

**The problem.** The promises must hold when a fault meets any phase. Real processes give a few faults
a second, and a failure does not repeat. So `tests/sim/` runs the shipped protocol, engine, planner and
store in one thread, under a seeded network, clock, ledger and disk.

```
bellows-sim --seeds 1..10000 --coverage    what CI runs
bellows-sim --seed 42 -v                   one seed's story; -vv adds every message
tests/sim/plant_bugs.py                    shows that the checkers can fail
```

## Choices

- **Tiles of 2 to 8 cells, with dear bytes.** A seed is about a simulated minute and costs 26 ms of CPU;
  15 ms with a profile-guided build and jemalloc. The profile is flat. Each byte of a chunk counts as
  up to millions on the wire, so that moves take time. The price: a tile is one chunk, so the bulk
  lane's window is hardly tested here.
- **The job ends when the checker lets it.** A fixed length ends before the faults, or wastes time. The
  end is only ever put beyond every superstep decided so far, so no node can tell. One seed in ten has
  a short fixed length, so that faults meet the ending too.
- **No checker takes the runtime's word for a copy.** Nodes die the moment that a save or a release is
  reported, and the next rollback tells.
- **A node is never woken early.** That would hide a forgotten timer.
- One seed in 50 is run twice, and must give the same fingerprint.

A seed means one run on one commit. Any change of timing in the protocol gives it another story, so
`regressions.txt` is weaker than it looks: most of its seeds no longer pass through their bug.

## Bugs found

Of the first 1,000 seeds, 161 failed. No seed has ever ended on a wrong digest.

**History and output**
- A power cut lost decisions that the next record had already overwritten. They now stay in the
  record until they are synced.
- A full disk lost output. It now goes into the ledger, up to 256 KiB.
- A successor vouched for its predecessor's unsynced segment. A deposed coordinator's sync counted.
- After a restored ledger and the loss of all nodes, an older layout was shown, a layout's number was
  used twice, and resizes never ended.
- Shrinking to one node left one copy without saying `exposed`.

**Elections and evictions**
- A joiner with a bad link deposed a healthy coordinator, and then evicted everyone. Hence the knock.
- Newcomers counted towards the majority, and so did the dead.
- A link that had healed still cost a node. So did a verdict in the instant that a partition healed.
- A successor that was named claimed the role before its order came, and rolled the job back.
- A joiner that had been released took over a suspended job. One whose news was lost never learned
  that it was a member. One that met a wiped ledger started the job afresh beside its live members,
  or kept asking a dead holder of the same term.
- A newcomer was evicted with its dead host-mate, because its contact had been forgotten.

**Recovery and saves**
- A recovery hung if its coordinator held no tiles.
- A handover before the switch crashed the successor, which did not know the layout in force.
- A handover during a recovery forgot the last save, and went back to the start.
- One damaged spill file of a static field failed every later save.

**Resizes**
- A shadow waited for ever for faces from a tile that had just been handed over. A second form, in which
  the record came before the order, hung a job for good.
- Newcomers stayed spare for ever: after a wave planned before a switch, after one slow spell, or
  because the nodes were overfull. A node blamed for costly tiles never got another.
- Readiness divided work by threads, though a kernel cannot be split. So did the planner.
- A node that both gave and took tiles stalled the job by their overlap.
- Newcomers with no time to spare could not catch up, or were taken into the barrier, where one that
  hung stalled the job. Hence the pace.
- A paused or crawling newcomer was committed on an old report.

**Wrong guesses.** The first pace had no upper bound, and one crawling newcomer set it to 1,805 s. The
second crept up, because it was measured from supersteps that included it. Letting late shadows go
first cured one stall and caused a longer one. A fix for evictions after a healed partition missed
their cause, which was in the choice of which end should go.

## Checkers that were changed

Mistakes of the checker's own, where the new one is meant to be as strict: it missed a release that
was granted and done within one record; confused two nodes of one name; let a short fault hide a
longer one; judged checkpoints by a history that a full disk had delayed; and ignored that a verdict
waits for the ledger. It now also demands a reason for `exposed`.

These ask for less than they first did:

| Checker | It now allows |
|---|---|
| progress, releases, stalls | what the scenario forces: see [stalls.md](stalls.md#what-the-checks-still-allow) |
| several | that a wiped or restored ledger forgets a member which no survivor knew |

They once allowed much more. [The audit](audit.md) counted how often that was used.

## Planted bugs

| Bug | Seeds that failed | By |
|---|---|---|
| early release | 10 of 423 | saves, releases |
| a save reported with one copy | 10 of 213 | saves |
| no fencing of a deposed coordinator | 10 of 748 | evictions, checkpoints, progress |
| no fencing of tile traffic from an earlier era | 7 of 1,000 | answer |
| what a broken connection lost is not sent again | 10 of 1,000 | progress, evictions |
| a halo dropped on its way to a shadow | 14 of 26 | progress, releases |
| a halo dropped on its way to an owner | 13 of 35 | answer |
| a superstep applied twice after a resume | 14 of 24 | checkpoints, which sees it before the digest can |
| a checkpoint published before fsync | 10 of 258 | checkpoints |

Dropping the check of a message's era was at first *not* caught in 500 seeds. A face's content follows from its
tile, side and step, so with pure kernels one from an earlier era is still right. The fence matters when an era
was ended because a node computed wrongly. So the simulator now flips a bit in every face that reaches a node
of a later era, as a sanitizer poisons freed memory.

## The long runs

Each began at seed 1. The checks grew stricter from one to the next, so the counts do not compare exactly.

| Commit | Seeds | Simulated hours | Failed |
|---|--:|--:|--:|
| `2b957df` | 125,000 | 2,072 | 22 |
| `399e599` | 100,000 | 1,656 | 8 |
| `c031a58` | 70,000 | 1,160 | 3 |
| `03b7304` | 1,000,000 | 17,108 | 11 |
| `9377e33` | 1,000,000 | 17,107 | 15 |
| `8aaa239` | 1,000,000 | 16,955 | 8 |
| `16c7218` | 1,000,000 | 16,679 | 35 |

A million seeds take about ten core-hours. Up to `8aaa239` none failed on the answer, a save, a layout, a checkpoint or an eviction.

**These 35 fail at `16c7218`,** after [the controller](one-controller.md), the bulk lanes and the handling of sick nodes were all new. That is worse
than before. None gives a wrong answer. `./run test` runs them from `tests/sim/known-failures.txt`. We read only those that have a cause below.

| Seeds | What happens |
|---|---|
| 150246 | **One failure lost the save; mended since.** With the disk full, the coordinator lost power just as it kept a drain's save and freed the leaver. The ledger's write landed and the order did not, so its successor knew only the older save. The record now names that save |
| 128356, 167815, 233220, 334098, 494703, 692602, 890005, 973497 | A healthy node is retired for a link that crawls |
| 331526 | The job rolls back, and nobody was lost |
| 86298, 102735 | The job is exposed, though leavers could have kept their copies. In the first, a lone owner is asked back while the ledger is away |
| 362031, 787296, 902260, 491387 | A release is late; the last without a warning |
| 85086, 105363, 177786, 324377, 332058, 446772, 778272, 809846, 895771, 970434 | A resize outlasts the check's patience |
| 412068, 423880, 469293 | An announced stall of 3 to 6 s that the deadline did not need |
| 109995, 198909, 797591, 807380, 585821 | Stalls of 2.1 to 2.4 s, and one of 5.4 s |
| 922937 | The job stands still for a drain from 8 nodes onto one, whose receiver is then asked back too. It stands for 119 s |

Three of the 11 were fixed. One was a drain that never ended: a survivor had been given a tile that never fitted beside
its own within the stall limit, so the shadow never ran. Two were grows by way of balancing, which were given up while
their shadows were still gaining. We first blamed a baseline taken too early, and then phases of different cost.
Printing the values at the moment of the verdict settled it.

**These 15 failed at `9377e33`.** The stalls and slow resizes led to [one rule for debt](debt.md), and are now in the lists that CI runs.

| Seeds | What happens |
|---|---|
| 214219, 284823, 352988, 470502, 743532, 850115, 581739 | An announced stall that the deadline did not need: 2.4 to 5.9 s, and 49 s in the last. The first six came with a tighter check |
| 920942, 932510 | Stalls of 2.05 and 2.19 s |
| 291656, 309366, 363405, 869559 | A resize outlasts the check's patience. Seeds take minutes to cross, and the debt is paid at a second a superstep. Only drains seed again |
| 500123 | A release misses 120 s, with its seeds still not across |
| 423250 | A newcomer dies while its commit waits behind another write. Both go into one record, and the job rolls back |

A run at `c506ad6` was stopped after some 800,000. It found a recovery that hung because a lost request for the record was never
repeated (691556). That is mended.

**These 8 failed at `8aaa239`.** The check of releases had lost its allowance for
replay, so it is stricter than in the earlier runs. All have slow links, on which a drain's seeds take most of the 120 s.

| Seeds | What happens |
|---|---|
| 465306, 706636, 777574, 810430, 823301 | A leaver's drain begins only after an earlier one, and misses 120 s. In two, a save shares the link meanwhile |
| 421311, 652225 | A drain onto one node misses 120 s |
| 414212 | One tile takes 55 s to cross, and is corrupted twice, so the resize outlasts the check's patience |

Each late release was warned of. Stopping for the last seeds, and pacing flat out, did not cure these; see [deadlines](deadlines.md).

Other mixes of faults at `8aaa239`, with what is still open:

| Options | Seeds | Failed | Open |
|---|--:|--:|---|
| `--weather storm` | 120,000 | 0 | |
| `--weather newcomers` | 150,000 | 4 | 2024000, 2097888: a slow resize. 2040308: a late save. 2069814: a needless announced stall of 9.5 s |
| `--weather storm --followed --failing-disk` | 100,000 | 4 | 3010718: a slow resize. The others [are mended](checkpoints.md#a-disk-that-fails-during-a-recovery) |

How often each fault met each phase, in the last million. Several phases can hold at once.

| fault | steady | starting | seeding | following | committed | releasing | saving | checkpointing | recovering |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| crash | 48319 | 5476 | 116106 | 138763 | 58927 | 189939 | 230965 | 78244 | 42056 |
| power cut | 24201 | 3137 | 74719 | 84853 | 32702 | 115762 | 130677 | 48780 | 32882 |
| host power cut | 6467 | 846 | 15068 | 17698 | 7722 | 27150 | 30837 | 11386 | 9845 |
| blackout | 6237 | 722 | 13873 | 16652 | 7679 | 24906 | 29909 | 9270 | 8329 |
| pause | 7250 | 942 | 32948 | 36106 | 11004 | 39125 | 46829 | 16584 | 7036 |
| crawl | 6878 | 771 | 34486 | 36736 | 11443 | 41556 | 47480 | 17701 | 5565 |
| long kernel | 6585 | 831 | 16551 | 18468 | 8935 | 30127 | 33018 | 12824 | 5691 |
| cut link | 4854 | 790 | 15401 | 18362 | 8638 | 28511 | 31751 | 11540 | 6221 |
| isolation | 7143 | 977 | 15226 | 18330 | 8304 | 28360 | 31755 | 12105 | 7244 |
| partition | 6928 | 981 | 15290 | 18016 | 8250 | 28010 | 31715 | 12037 | 7212 |
| reset | 5201 | 617 | 15036 | 18992 | 8924 | 28417 | 32516 | 10962 | 4788 |
| bit flip | 7256 | 785 | 15546 | 19259 | 8902 | 29095 | 33748 | 11461 | 5433 |
| ledger away | 6879 | 820 | 14051 | 19627 | 8059 | 28524 | 32690 | 11135 | 5356 |
| ledger failing | 7088 | 1023 | 15015 | 18928 | 8971 | 29360 | 33055 | 11608 | 5630 |
| ledger restored | 7206 | 857 | 15215 | 19033 | 8947 | 28937 | 33559 | 11719 | 5412 |
| ledger wiped | 7246 | 828 | 15158 | 18940 | 8991 | 29020 | 33810 | 11441 | 5419 |
| disk full | 7506 | 708 | 15026 | 18744 | 8736 | 29064 | 32787 | 11321 | 5445 |
| checkpoint damage | 3825 | 661 | 5712 | 7453 | 3557 | 11596 | 13028 | 6551 | 1846 |
| spill damage | 870 | 1 | 1596 | 2025 | 1014 | 3676 | 4140 | 1465 | 543 |
| clock jump | 7169 | 849 | 15086 | 19331 | 9021 | 28823 | 33649 | 11619 | 5545 |
