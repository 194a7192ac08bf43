# Fewer ideas

**The problem.** `src/protocol` had 14,555 lines at `9af6f78`. We meant to bring it to about 10,000, by having fewer ideas. **We did not.** It has 21,316 at `a2f7d03`,
and 83 ideas where it had 79. Resizing went from 38 ideas to 21, but sick nodes, snapshots and speed brought more than that took away.
**The method** was to switch off 58 doubtful mechanisms in turn, and see what the simulator said. **The number that decided it:** 31 of them broke a test, a promise or a
timing when they were gone. Six were removed. The other 21 showed nothing either way, and stay for the reasons below.

## The count

| | `9af6f78` | `d03e21c`, before this work | `a2f7d03` |
|---|--:|--:|--:|
| Lines | 14,555 | 21,081 | 21,316 |
| Of those, not blank, a comment or an include | 10,135 | 14,716 | 14,920 |
| Named constants | 173, in 68 files | 236 | 197, of which 189 are in `core/tuning.hpp` |
| Assertions | 16 | 73 | 111 |
| Assertions in a thousand lines | 1.1 | 3.5 | 5.2 |

The work on this page took out about 240 lines, net of its new assertions. Mends to saves, drains and recoveries added about 480 in the same time.
About 70 lines still have a bare number in a formula.

| Where the lines are | `9af6f78` | `a2f7d03` |
|---|--:|--:|
| Resizing: plans, the controller, seeds and shadows | 3,719 | 3,575 |
| Releases and deadlines | 491 | 595 |
| The bulk lane | 1,169 | 1,323 |
| Supersteps | 1,509 | 1,771 |
| Saves | 1,165 | 1,425 |
| Elections, silence and recovery | 1,697 | 2,163 |
| The tree, the record, the history, clients and costs | 4,371 | 5,284 |
| Checkpoints; now also deputies and snapshots | 395 | 2,129 |
| Sick nodes | 0 | 1,512 |
| Threads that take tiles, stretches, and the budget and room for saves | 0 | 1,085 |
| Constants, with their reasons | 39 | 454 |

Each file counts in one row. So 4,300 of the 6,800 new lines are the three rows of features, and some of the growth of the other rows serves them too.
Resizing and releases together are 4,170 lines, a fifth of the whole, and as many as before. The controller has fewer ideas than what it replaced, and spells them out at greater length.

## The ideas

An idea here is a mechanism that a reader must know of to change the code safely. Where one ends is a matter of judgement, so these are their names.

**In both versions (55).**

- *Agreeing (22):* record, order, tally, report, tree, two shapes at once, news as deltas, courier, dismissal, post, job time, history, output kept in the ledger, a ledger
  that went back, handover, election, knock, support, roll call, trial of a link, verdicts that lapse, silent hosts.
- *Computing (4):* a task for each tile, long kernels first, room for shadows, census of costs.
- *Saves (9):* owner and keeper, a save for the target layout, leavers freed one by one, exposure, scrubbing, taking stock, falling back, parts and manifest, pacing of parts.
- *Bulk (3):* pull and grant, window, right of way.
- *Resizing (17):* shadow and hash, faces made locally, wave, drain, balancing, queue, receipt, estimate, uplink ration, laggards, allowance for later arrivals, planning again,
  standing still, seeds' age, fresh starts, taking a seed again, seeding or computing first.

**Gone (24).** [One controller](one-controller.md) removed 19: five ways to lengthen a superstep, tolerances, the brake, the last chance, three of four definitions of slow, re-timing,
noticing pauses, forecasts, two of three limits on seeds, and three rivals to shadows. Five are in the next section, and two of those were part of resizing.

**New (28).**

- *Resizing (4):* the rule, waves beside a drain, leaving the tree before a release, costs in the layout.
- *Sick nodes (9):* retirement, trial of a kernel, streaks of failures, trial of the disk, speed test, disputes, setbacks, packed eras, resignation.
- *The shared disk (6):* deputies, room for two, lateness, snapshots, assembly, a last checkpoint from live tiles.
- *Speed (6):* dataflow, stretches, carrier, floor, budget for saves, room before a save.
- *Programs (3):* amendments, checkpoints between iterations, the warning of a costly tile.

## What was removed

A throwaway build of the protocol, a draft of `38667d5`, had a switch for each mechanism. Each switch ran the scripted tests, but for the slowest, and 5,132 seeds of five mixes. Of those that passed,
the doubtful ran 21 simulated resizes of 16 to 58 nodes, and larger sweeps, some in groups. With nothing off, 5 of 50,000 seeds failed, and 2 of 24,000 with sick nodes.

| Removed | Failures without it | What does its work |
|---|---|---|
| A thread stood idle for a costlier tile that was nearly ready | 4 of 50,000 | Nothing, as it turned out: five seeds in a million stalled for 2.0 to 2.5 s, so it is back, in `work/agenda` |
| Unchecked shadows computed before checked ones | 5 of 50,000, with the next and the courier | The oldest go first |
| Connections were opened ahead of a switch | The same. With handshakes of 0.3 s, 500 nodes stalled 0.35 s either way | Faces have most of a superstep to arrive |
| A handover waited for the beginning of a superstep | 7 of 50,000, with the rule for few tiles, which stays | It costs a write to the ledger at worst, as it always did with short supersteps |
| A recovery dialled those who were late to report | 5 of 50,000, with silent hosts | Their new parents watch them anyway |
| A node was retired for needing deputies three times (new since `9af6f78`) | 2 of 24,000 with sick nodes | The trial of the disk. A fault that spares the trial now costs only a deputy and a warning |

With the first five off together, 3 of 24,000 seeds with sick nodes failed. The first four changed no simulated resize by more than 0.6 s on average. After the removal, the tests of scale and of estimates
passed, and so did 172 tests with real processes. One field of a report went too, which nobody read.

These were merged:

- **Checkpoints and snapshots** are one `Writing` in the order, with one account of its headway. Parts, deputies and a snapshot's shares go through one writer. What is left apart is when each begins, and what is done at its end.
- **Six timers for hung calls** to the shared disk became one, and two judges of nodes that keep failing became one.
- **Nine variables against repeating a warning** became `Chronicle::remind()`, and seven hand-made periodic timers `Context::every()`.
- **Constants that meant the same** became one: six pauses of 2 s before a retry, for example, and seven counts of three tries. The bulk lane's 120 s and 30 s now follow the job's deadline.
- **The order of kernels** was in two classes and is in one. No class is spread over several source files now.

`tools/check_protocol.py` keeps constants in their file, and each field of the order, the record, the report and the coordinator's shared state to one writer. A recovery and a
succession are excepted, as they set that state up before its writer starts. Every order is checked before it goes out.

## What had to stay

| Without it | What happened |
|---|---|
| Keeping leavers' copies for a second node | 12 scripted runs and over 160 of 5,132 seeds failed |
| Standing still | 16 scripted runs failed |
| The queue of leavers; knocks; sending the empty-handed back to be newcomers | 8 each |
| Support; leaving the tree first; a save for earlier leavers; newcomers that wait out a bad link | 6 each |
| Costs in the layout; joining by the history; waiting out a burst before a handover; verdicts that lapse; taking a seed again; the ledger as a witness; confirming last faces | 1 to 4 each. Some of those may only be a story that changed |
| Long kernels first | 2 stalls over 2 s in 3,000 seeds |
| Room for shadows | 4 in 30,000 |
| Fresh starts | 2 in 30,000, of 5 and 40 s |
| The tiles' own order, where it beats costliest first; a first plan that waits for its census | 1 each in 30,000, of 2.5 and 30 s |
| The rule for few tiles | A grow that never came |
| A snapshot's old parts kept while it is made afresh | 2 of 1,000 seeds lost a snapshot |
| Seeding before computing; computing before seeding | A drain on fast links took 32.7 s, and 23.9 s, for 22.0 |
| Tiles that feed a shadow first | Newcomers in dribs waited 15.3 s, for 12.9 |
| Right of way; expecting seeds' faces | A doubling took 12.2 s, and 12.1 s, for 10.8 |
| The allowance for later arrivals | Supersteps after a trickle were 7 to 12% longer |
| Timing saves | Estimates of 7 to 11 s, for releases of 24 to 31 |
| Not reporting a leaver's exit at once | The test of scale failed |

**The simulator could not tell 21 from their absence.** We kept them all the same.

- Nine answer what real processes showed, or a load that the simulator does not charge for. We did not measure them again. They are two shapes and the courier
  [at scale](changing-the-tree.md), batches of reports, the gap between versions, [pacing of parts](checkpoints.md), and four for
  [links that crawl](crawling-links.md): an early roll call, an early election, leaving a slow node behind, and telling the history.
- Five bound a wait or a queue, or guard a checkpoint, against faults that the simulator does not deal: strikes against a link, only the newest order held back, a debt that
  stops falling, a reader that often fails alone, and faults that come and go. **No simulated test holds these.** They are the first place for new scripts.
- Six change a figure that we did not look at, or a case that is rare: freeing leavers one by one, silent hosts, gathering of waves, planning a misjudged drain again, a deputy
  only for a part that is far behind, and haste for a late checkpoint. They are the next to try.
- The order's word that a deadline is at risk was read by nobody. Saves have since come to use it.

## What 10,000 lines would take

Not more of this: a mechanism is about 25 lines, and few are idle. Without the three rows of features there would still be 16,600. What is left to merge is large and was not tried.
There are two ways to run kernels, at rest and in a resize, where one might do. And the coordinator's place is guarded against a ledger that goes back and a history that fails at the
same time, which a rule of "suspend, and tell the user" would make much shorter. That is a choice about the promises, and not about the code.

## Found on the way, and wrong guesses

- **A save was given up for a damaged checkpoint.** A save that did not fit where it was held went by way of a checkpoint. If that proved damaged, the job went back to its start, with the
  save still in memory (seed 5694). It is now written again.
- **A healthy node was retired as a crawler,** because witnesses that had yet to hear of their own admission dropped its samples (128356).
- **`status` hid an exposure** for a moment, if the lost node was a leaver standing in for a keeper (6983). And a snapshot was reported twice, if it was begun while the history could not be read.
- We expected much to be dead after the redesigns. A search for unused names in `src`, `tests` and `bench`, and for repeated code in the protocol, found two fields and one parameter.
- We expected 5,000 seeds to judge a mechanism. Four that passed them failed in 30,000. So each of the six that went may still cost a seed or two in that many.
- We expected the test of a slow new tree to fail without two shapes. It passes, so only the runs with 1,000 processes speak for them.
