# The simulator, and what it found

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

A million seeds take about seven core-hours. None failed on the answer, a save, a layout, a checkpoint or an eviction.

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

How often each fault met each phase, in that last run. Several phases can hold at once.

| fault | steady | starting | seeding | following | committed | releasing | saving | checkpointing | recovering |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| crash | 47542 | 5483 | 118371 | 141986 | 57171 | 188934 | 233190 | 78053 | 41459 |
| power cut | 23970 | 3263 | 75597 | 87056 | 31919 | 115310 | 132024 | 48774 | 32385 |
| host power cut | 6312 | 787 | 15499 | 17925 | 7573 | 26956 | 31294 | 11167 | 9696 |
| blackout | 6115 | 720 | 14299 | 16979 | 7306 | 24950 | 30407 | 9573 | 8120 |
| pause | 6993 | 915 | 33383 | 37109 | 10904 | 38785 | 47811 | 16538 | 7211 |
| crawl | 6720 | 846 | 34787 | 36619 | 11420 | 40345 | 48474 | 17458 | 5627 |
| long kernel | 6506 | 798 | 17063 | 18863 | 8696 | 30187 | 33329 | 12849 | 5558 |
| cut link | 4787 | 783 | 15760 | 18973 | 8269 | 28054 | 31818 | 11403 | 6426 |
| isolation | 7148 | 978 | 15698 | 19055 | 8051 | 28382 | 32251 | 12110 | 7146 |
| partition | 7031 | 1030 | 15692 | 18808 | 8265 | 28252 | 32011 | 12101 | 7129 |
| reset | 5215 | 676 | 15551 | 19367 | 8856 | 28687 | 32828 | 11194 | 4944 |
| bit flip | 7128 | 856 | 15642 | 19934 | 8797 | 28794 | 33864 | 11687 | 5380 |
| ledger away | 6938 | 849 | 14369 | 20278 | 8111 | 28695 | 33221 | 11065 | 5451 |
| ledger failing | 7111 | 1011 | 15358 | 19310 | 8902 | 28942 | 33627 | 11422 | 5496 |
| ledger restored | 7048 | 886 | 15563 | 19298 | 8712 | 28460 | 33319 | 11660 | 5292 |
| ledger wiped | 7129 | 843 | 15414 | 19589 | 8747 | 28665 | 33830 | 11434 | 5361 |
| disk full | 7249 | 721 | 15319 | 19717 | 8624 | 29333 | 33201 | 11616 | 5243 |
| checkpoint damage | 3938 | 637 | 5998 | 7680 | 3458 | 11485 | 13372 | 6694 | 1835 |
| spill damage | 841 | 0 | 1601 | 1965 | 972 | 3553 | 4097 | 1405 | 501 |
| clock jump | 7271 | 830 | 15603 | 19705 | 8770 | 29039 | 33903 | 11572 | 5360 |
