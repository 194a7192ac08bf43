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

## The long run

The million seeds have **not** been run. The machine was shared, and the protocol was still changing.
Each of these runs began at seed 1, and what it found was fixed, in part, before the next:

| Commit | Seeds | Simulated hours | Failed |
|---|--:|--:|--:|
| `2b957df` | 125,000 | 2,072 | 22 |
| `399e599` | 100,000 | 1,656 | 8 |
| `c031a58` | 70,000 | 1,160 | 3 |

Six seeds still failed after those runs, and about one in 15,000 overall. The six are in `regressions.txt` now.
Those on evictions, elections and the ledger led to [a rewrite](evictions.md).

How often each fault met each phase, in those runs together. Several phases can hold at once.

| fault | steady | starting | seeding | following | committed | releasing | saving | checkpointing | recovering |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| crash | 13575 | 1665 | 33003 | 43817 | 17315 | 55949 | 72224 | 23517 | 12715 |
| power cut | 6693 | 903 | 21773 | 26190 | 9338 | 34039 | 40295 | 14903 | 9028 |
| host power cut | 1819 | 255 | 4508 | 5433 | 2212 | 7861 | 9665 | 3403 | 2675 |
| blackout | 1733 | 252 | 3873 | 5457 | 2217 | 7525 | 9460 | 2771 | 2386 |
| pause | 1872 | 281 | 9701 | 11318 | 3411 | 11854 | 15165 | 4813 | 2141 |
| crawl | 1956 | 229 | 9801 | 11045 | 3382 | 12158 | 14912 | 5175 | 1696 |
| long kernel | 1889 | 231 | 4666 | 6184 | 2562 | 9121 | 10114 | 3885 | 1561 |
| cut link | 1373 | 269 | 4489 | 5907 | 2413 | 8243 | 9957 | 3401 | 1906 |
| isolation | 2107 | 228 | 4495 | 5776 | 2405 | 8296 | 9738 | 3547 | 2134 |
| partition | 1908 | 277 | 4413 | 5875 | 2539 | 8490 | 9859 | 3734 | 2218 |
| reset | 1522 | 229 | 4405 | 5977 | 2505 | 8159 | 10181 | 3350 | 1901 |
| bit flip | 2096 | 212 | 4412 | 6257 | 2758 | 8490 | 10424 | 3447 | 1592 |
| ledger away | 2043 | 288 | 3947 | 6002 | 2331 | 8291 | 9981 | 3313 | 1682 |
| ledger failing | 2018 | 333 | 4227 | 6221 | 2477 | 8710 | 10702 | 3403 | 1731 |
| ledger restored | 2015 | 270 | 4408 | 5834 | 2650 | 8389 | 10347 | 3486 | 1598 |
| ledger wiped | 2047 | 236 | 4250 | 6081 | 2589 | 8459 | 10470 | 3402 | 1596 |
| disk full | 2149 | 225 | 4390 | 6341 | 2617 | 9137 | 10600 | 3702 | 1583 |
| checkpoint damage | 1014 | 201 | 1670 | 2322 | 949 | 3288 | 4059 | 1994 | 543 |
| spill damage | 222 | 0 | 389 | 647 | 301 | 1006 | 1248 | 384 | 149 |
| clock jump | 1955 | 314 | 4389 | 6144 | 2541 | 8621 | 10365 | 3398 | 1630 |
