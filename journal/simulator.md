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
- A shadow waited for ever for faces from a tile that had just been handed over.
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
| progress | an idle node, unless using it would take a sixth off the superstep |
| releases | more than 120 s, where three times the wire time of all seeds is more. Tiny tiles have rims several times their size |
| stalls | any stall while a leaver's deadline is under 60 s away; or after a drain onto a newcomer that has crawled. The baseline puts each node's costliest tile last |
| evictions | the restart of a newcomer whose connection was reset or cut; anything when most owners are unwell, or in a near tie among more than 13 nodes |
| several | that a wiped or restored ledger forgets a request or a member which no survivor knew |

## Planted bugs

| Bug | Seeds that failed | By |
|---|---|---|
@@PLANT@@

Dropping the check of a message's era was *not* caught in 500 seeds. A face's content follows from its
tile, side and step, so one from an earlier era is probably still right.

## The long run

@@RUN@@
