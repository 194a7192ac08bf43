# The simulator, and what it found

The promises must hold whichever fault meets whichever moment, and failures of real processes are rare and do not repeat. So
we run the shipped protocol in one thread, under a simulated network, clock, disk and etcd, all drawn from a seed. Of the
first 1,000 seeds 161 failed, and by the end of the first version 8 in a million did, none on a wrong answer. After the second version's changes 35 did, and now 4 do. This still
stands, and it has found more bugs than anything else that we built.

**The problem.** The promises must hold when a fault meets any phase. Real processes give a few faults
a second, and a failure does not repeat. So `tests/sim/` runs the shipped protocol, engine, planner and
store in one thread, under a seeded network, clock, ledger and disk.

```
bellows-sim --seeds 1..10000 --coverage    what CI runs
bellows-sim --seed 42 -v                   one seed's story; -vv adds every message
tests/sim/plant_bugs.py                    shows that the checkers can fail
```

At first every fault healed, and only one node fell sick. `--refusals`, `--lasting-sickness`, `--several-sick`, `--stuck-copies` and `--lasting-full-disk` take those
comforts away. `--last-copy` looks into the nodes, and fails a run in which any decision loses a save that living processes still had.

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

At `0d0bd603` all 13 are caught, and no seed of 1,000 fails without one. Two are caught by fewer than five seeds.

| Bug | Seeds that failed | By | Before the catalog |
|---|---|---|---|
| early release | 11 of 54 | died 6, releases 5 | 11 of 94 |
| a save reported with one copy | 12 of 25 | saves 12 | 10 of 318 |
| a leaver that takes a second copy | 11 of 189 | catalog 8, saves 3 | not planted |
| a catalog that claims too much | 13 of 29 | catalog 13 | not planted |
| no fencing of a deposed coordinator | 3 of 1,000 | evictions 3 | 6 of 1,000 |
| no fencing of tile traffic from an earlier era | 7 of 1,000 | answer 6, evictions 1 | 8 of 1,000 |
| what a broken connection lost is not sent again | 12 of 784 | evictions 6, releases 4, progress 2 | 9 of 1,000 |
| a halo dropped on its way to a shadow | 10 of 155 | stalls 7, progress 3 | 13 of 99 |
| a halo dropped on its way to an owner | 13 of 33 | answer 12, evictions 1 | 14 of 33 |
| a superstep applied twice after a resume | 12 of 16 | checkpoints 12 | 11 of 35 |
| a boundary that waits for all of a debt | 10 of 431 | stalls 10 | 10 of 420 |
| a commit that leaves any debt | 4 of 1,000 | stalls 4 | 10 of 545 |
| a checkpoint published before fsync | 13 of 55 | progress 8, checkpoints 5 | 10 of 186 |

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
| `32b66ad` | 1,000,000 | 16,577 | 4 |

The last lacked `5c8e348`, which changes only snapshots. A million seeds take about ten core-hours. Up to `8aaa239` none failed on the answer, a save, a layout, a checkpoint or an eviction.

**These failed then.** They pass now, if perhaps only because the timing has changed, and are among the regressions. We mended what the first million showed, so its 4 flatter us:
seeds 1,000,001 to 2,000,000, which we looked at less, had 9 at about `48d9ced`. None ends on a wrong digest.

| Seeds | What happens |
|---|---|
| 264801, 497683; 1125529, 1562420, 1670326, 1989709 | A release is late, with a warning. A job of 1 to 12 tiles has links on which each takes tens of seconds |
| 282360, 581356 | **The job starts again from step 0.** The disk had been full, so only the furthest checkpoint was kept. That one was damaged, and a loss or a suspension then needed it |
| 1511885, 1578462, 1694270 | A leaver is restarted within 50 ms of the request, and the new process is released too |
| 1418865 | A stall of 2.7 s |
| 1439814 | One kernel, on a node that had crawled for 11 s, has not returned after 68 s. Its node is evicted, and the check calls that node healthy |

Other mixes, at about `48d9ced`:

| Options | Seeds | Failed | Open |
|---|--:|--:|---|
| `--weather storm --failing-disk` | 24,000 | 0 | |
| `--short-steps` | 6,000 | 0 | |
| `--weather rough --sick-nodes` | 48,000 | 1 | A kernel crashes on the only node, and the job fails, as it has none for a second try |
| `--snapshots` | 24,000 | 3 | A stall of 2.03 s. A node leaves unasked. A snapshot that is given up while the ledger is away has a warning, but no `snapshot_lost` event |
| `--snapshots --sick-nodes` | 24,000 | 7 | Five stalls of 2.0 to 6.7 s, a rollback with nobody lost, and a job that fails as above |

**These 35 failed at `16c7218`,** after [the controller](one-controller.md), the bulk lanes and the handling of sick nodes were all new. None gave a wrong
answer, and all pass now. A seed tells another story after any change, so that alone proves little; [the controller's entry](one-controller.md) has the rules that changed.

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
| crash | 50472 | 5380 | 114548 | 133172 | 51699 | 192185 | 232671 | 75081 | 41672 |
| power cut | 24956 | 3135 | 74212 | 81607 | 28411 | 116941 | 130514 | 46283 | 32542 |
| host power cut | 6733 | 814 | 14786 | 16527 | 6990 | 27147 | 31000 | 10647 | 9753 |
| blackout | 6541 | 765 | 13580 | 15899 | 6736 | 25275 | 30361 | 8903 | 8534 |
| pause | 7424 | 985 | 32932 | 35011 | 9124 | 39081 | 46657 | 15398 | 6857 |
| crawl | 7226 | 800 | 34371 | 35325 | 9500 | 41073 | 47837 | 16412 | 5758 |
| long kernel | 7147 | 854 | 16456 | 17633 | 7930 | 30329 | 33360 | 11926 | 5590 |
| cut link | 5388 | 798 | 15306 | 17323 | 7609 | 28643 | 31430 | 10930 | 6177 |
| isolation | 7397 | 1000 | 15174 | 17361 | 7359 | 28683 | 31828 | 11651 | 6851 |
| partition | 7353 | 955 | 15111 | 17465 | 7292 | 28554 | 31983 | 11393 | 6863 |
| reset | 5665 | 669 | 14546 | 18122 | 8003 | 28690 | 32836 | 10248 | 4988 |
| bit flip | 7669 | 815 | 15030 | 18528 | 7822 | 29526 | 33810 | 10957 | 5317 |
| ledger away | 7410 | 866 | 13837 | 18557 | 7027 | 28765 | 32399 | 10532 | 5426 |
| ledger failing | 7529 | 1021 | 14762 | 18002 | 7814 | 29552 | 32856 | 10703 | 5645 |
| ledger restored | 7590 | 789 | 14705 | 17970 | 7997 | 29093 | 33715 | 10836 | 5473 |
| ledger wiped | 7673 | 851 | 14842 | 17996 | 8018 | 29161 | 33615 | 11017 | 5632 |
| disk full | 7573 | 778 | 14598 | 18010 | 7756 | 29695 | 32608 | 11504 | 5434 |
| checkpoint damage | 4078 | 715 | 5669 | 7188 | 3244 | 11765 | 13403 | 6246 | 1887 |
| spill damage | 936 | 1 | 1487 | 1928 | 911 | 3757 | 4148 | 1417 | 530 |
| clock jump | 7762 | 827 | 14826 | 17956 | 7909 | 28889 | 33527 | 10872 | 5363 |
| kernel crash | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| kernel hang | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| full scratch | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| crawling link | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| sick mount | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
