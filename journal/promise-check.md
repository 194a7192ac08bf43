# Checking the promises from outside

The simulator shares its authors' assumptions, and has no real sockets, etcd or disks. So a second set of tests was written
from the documents alone: it records everything that clients see while real nodes fail, and judges the record against each
promise. It found breaches that a million simulated runs had not, such as a release that took 130 s. This still stands, and
is repeated after each set of changes.

**The problem.** The simulator runs the protocol, but shares its authors' assumptions and has no real
sockets, etcd or disks. So `tests/faults/` was written from the documents alone, without reading `src/`.

**Record first, judge later.** Assertions inside tests would hold only where someone thought to put
them. Instead every test writes one record, and all checks judge it. Most bugs below were found by a
check that its test was not written for, or by the campaign. Records can be judged again when a check changes.

**Ending a job.** With a fixed number of supersteps, a slow machine ends the job before the fault. So jobs
are endless. The test suspends its job, lowers `--steps` in the settings, resumes it on two nodes, and
compares digest and output with one process. Wrong cells survive all that. Three tests
run to a natural end.

**Aiming.** Capped links make seeding, draining and saving last for seconds. A recovery lasts about 30 ms,
so a bystander is paused to hold it open. Checkpoints were first aimed at with `--checkpoint-every 0.5`.
Two shots in three missed, because no periodic checkpoint began while a save was crossing. Asking for one, with
saves far apart, works. A miss is judged like any other kill, and another shot follows.

**Cutting links.** The kernel that we had was built without netem. Policy rules with `blackhole` in a router's namespace drop
packets silently and one way, and need only iproute2.

## What it found

| Symptom | How |
|---|---|
| A suspension reported its nodes released before it was durable. Killing them then left the job `recovering`, and once took back events that a follower had seen | Wiping every node at its release; 14 of 147 tests, whatever they tested |
| On 5 Mbit/s links a grow never ended: healthy newcomers were judged too slow, and then starved | The test that a full link is no death |
| With an old ledger and no node alive, released nodes were shown as active and then reported lost | `only_the_faulty_are_lost` |
| A healthy newcomer was evicted when a paused peer woke in time for the probe | The campaign, seed 6 |
| A coordinator behind a full link evicted a healthy newcomer | The campaign, seed 14 |
| After two losses the job went back to an older save that was still in memory, past a newer checkpoint | The campaign, seed 114: a kill 19 ms after a save was reported |
| A sole leaver that stepped 60 times a second filled its link with faces for shadows, and was not released in 170 s | The campaign, seed 107 |

After the fixes, 500 faults (seeds 101 to 125) left 24 of 25 rounds clean. The other was fixed later: a job
left on one fast node never finished a grow, and evicted two healthy newcomers for its own full link.

## Where the checks were wrong

Each was corrected from the record, and the limit went into `docs/promises.md`.

- A resumed job logs `rollback`, not `started`. The checker took that for a lost save.
- A recovery that meets a damaged checkpoint commits a layout that no event names.
- A new coordinator lists too few holders until they have reported. That was the system's fault after all, and is mended.
- A silence of 2.8 s against a timeout of 4 s broke connections, and the job rolled back with nobody lost.
  No document promised otherwise then. Now a broken connection costs nothing, and the check holds that.
- A leaver that was lost exits with 1, rightly, even if the job is suspended within the second.
- A stall of 2.5 s was an artefact: the unpaced last supersteps had got into the baseline.
- The recorder's own test lost a race with its job's end, at a load of 370. It now stops its victim first.
- `converge 200` is 128 MB, not 0.6 MB: its grid has three dimensions. Its first save never crossed.

## The repeat, after the last fixes

The list was drawn up again from the documents, without reading `src/`. The promises that it lacked are
now in `docs/promises.md`, with those that nothing tests. A new program, `orchard`, has phases that differ
in their halos and in what they change, and prints a checksum in every superstep.

**Checks that took the job's word.** `checker/doubts.py` has a stricter twin for each.

- An `exposed` event excused any fall back to a checkpoint.
- A node that had once been restarted could be evicted for ever after.
- A leaver counted as given back once it was `lost`, though its process might go on.
- A missed deadline shows only in a record that lasts 120 s longer, and most rounds are shorter.

| Commit | Seeds | Faults | Exact | Rounds that broke a check |
|---|---|---|---|---|
| `daccabf` and just before | 8000-8005, 8100-8119, 8200-8205 | 640 | 32 of 32 | 4 forgot a demand, 1 evicted a newcomer, 1 false alarm |
| `3a16df6` | 9000-9019, 9100-9105 | 520 | 26 of 26 | 9: 3 forgot a demand, 5 evicted a newcomer, 2 listed no holders, 1 unsettled; two did two |
| `a78018e` | 9200-9221, 9300-9305 | 560 | 28 of 28 | 1 evicted a newcomer |

Seeds from 8200, 9100 and 9300 ran `kestrel`, and the others `orchard`. No seed was run twice. In all these runs,
and the first 500 faults, **a pause of the ledger never reached etcd.** Those pauses are in the counts, but did nothing.

**A forgotten demand.** Every check passed seed 8201, but one node's process had lived 89 s beyond its
demand. It was cut off when `release` named it. It was lost, came back as a newcomer, and even coordinated.
That befell 6 of 488 demands. `leaver_never_returns_to_work` was written for it, and the records were judged
again. After the fix, none of 475 demands was forgotten, and 12 such leavers exited with 1.

**A wrong check.** `fallback_needs_two_faults` failed on seed 8119, where a partition split four nodes
evenly and the side that the fault did not name was evicted. It now counts that side as hit, by the rule
that `only_the_faulty_are_lost` already had.

## The third check: are the faults real?

`pause_ledger` stopped the process group of `bellows ledger`, but etcd has a session of its own. Every check passed,
because they all asked whether the job survived, and none whether it had been hit. Two things now do.

- `test_rig.py` asks the kernel. It reads process states in `/proc`, sends datagrams between all pairs of places
  through each kind of cut, and times transfers over a capped link. It fails with the old `pause_ledger`. No other fault was false.
  The faults of disks have no probe of their own but `flip_a_bit` and `truncate`; most of their tests wait for the job to report them.
- `nothing_is_decided_without_the_ledger` fails if anything joins, commits or is released during an outage.

The list of promises was drawn up a third time, without reading `src/`. Eleven that a client can observe had no check.
Six are in `checker/agreement.py`: until then, nothing compared `status` with `layout` or the history.

| Commit | Seeds | Faults | Exact | Rounds that broke a promise |
|---|---|---|---|---|
| `03b7304` | 124 between 31000 and 31565 | 2,480 | 124 of 124 | 2 gave up a second copy early, 1 forgot a demand |
| `9377e33` | 60 between 31600 and 31864 | 1,200 | 59 of 59 that ended | 1 released a node after 130 s, 1 never finished a grow and was given up, 1 logged an exit as a loss |

No seed was run twice. The worst stall was 1.55 s. `only_a_deadline_gives_up_a_copy` was written
after reading a record that had passed, and the records were judged again.

| Seed | What the record showed | Since |
|---|---|---|
| 31760 | A release took 130 s, with no warning. Its drain was aborted 24 times, mostly because a newcomer that was to receive tiles was itself reclaimed | [mended](deadlines.md) |
| 31864 | Two healthy newcomers were not put to work in 150 s, on 2 Mbit/s links | not seen since [debts](debt.md) were reworked |
| 31103, 31525 | After a recovery onto one node, a leaver went at once with the second copy, and about 100 s left | mended |
| 31443 | `release` named a node just after its restart. The demand was lost with the dead process | mended |
| 31701 | A node got SIGTERM while it was asking to join. It exited with 0, and was then logged as joined and lost | mended |

An older alarm, on seed 9012, was the check's: it counted two released nodes as holders.

**Two wrong checks** raised false alarms in three more rounds, and each was replaced.

- `one_kill_excuses_one_loss` failed on seed 31001. A restarted node was on the far side of an even split, and was evicted. The
  check now knows that case, if the coordinator is on the near side. In return, a silence long past no longer excuses a loss.
- The new `only_leavers_are_released` failed on seeds 31262 and 31265. It compared the job's clock with the recorder's, and a spare
  is released in a few milliseconds. It now goes by when the recorder saw the event.

Seeds 31000 to 31003 were recorded before the rig noted when a cure began, so the check on outages cannot judge them.

**Seen, but not checked.** In 34 of 694 recoveries from one loss, one survivor took all the lost tiles. Those that were read had gone
back to a save from before a grow. Two messages mislead. A job with only leavers left says that it does not fit in memory (seed 31001).
`status` says that nothing is running when the coordinator and etcd are down, though other nodes wait (seed 31142).

## The fourth check

The list was drawn up once more, without reading `src/`. Ten promises that a record can test had no check. Nine are in
`checker/accounts.py`, and the tenth compares exports with an independent answer.

**Independent answers.** Until now the reference used the same library as the job. `highway` and `glacier` are written so that
no result depends on the tiling, and `rig/oracles.py` computes them on whole arrays with NumPy. `glacier` was never
run as a job before the last check.

**A rougher site.** `campaign.py --rough` adds racks that die whole, late and lost packets, wrong clocks, little memory,
and damaged checkpoints and spills. With no netem, packets go through a TUN device to a small relay.

While the breaches above were being mended, 804 rounds of 20 faults ran on ten commits, from `661f7ec` to `5b914b4`. Every
round that ended was exact. The six old seeds were run once more at `640938d`, and passed. That shows little, since a seed does
not fix the races.

| Seeds | What the record showed | Since |
|---|---|---|
| 41401; 41211; 41906, 42551 | The flaws of 31443, 31701 and 31103 again, before their fixes | mended |
| 43657 | After its fix, a leaver still took the second copy with 111 s left, when the one owner was leaving too | mended |
| 41606 | Stalls of 2.7, 2.2 and 3.3 s, on 2 Mbit/s links, while two waves were open | not seen since the brake was extended |
| 41100 | A spoilt spill file failed a checkpoint, and so `suspend` failed | it now tries again |
| 44705, 46757 | A damaged manifest was passed over, and never named | mended |
| 41101 | `checkpoint` succeeded with an old checkpoint, as the job suspended | mended: it fails unless the history has a new one |

**A wrong guess.** On seed 42756 a newcomer never joined. It repeated 10 times of 10, and only with a clock that was ahead, so we
blamed job time. It was libfaketime, which refuses a monotonic timer that has already expired. `tests/programs/wrong_clock.cpp`
took its place, and the case is a test.

**Wrong checks** raised false alarms. Each was changed in a commit of its own, and the records were judged again.

| Seeds | The check | Now |
|---|---|---|
| 41600, 43001, 43050 | compared a loss with its kill by two clocks, up to 0.12 s apart | allows the lag that the nearby events show (`e234a81`, `eda7c9e`) |
| 40209 | timed a decision in an outage by its stamp, which is from before the ledger has it | goes by when a client was told (`6bafed0`) |
| 44051 | took a working node for a newcomer, because it rejoined in the microsecond of its loss | does not (`6c14fce`) |
| 41100 | was new, and did not let `release --wait` give up when the reference says that it does | does (`76f4dd1`) |
| 47750, 47756 | was new, and wanted both damaged files of one checkpoint named | wants one, with its folder (`6f018ee`) |

`only_leavers_are_released` also had to learn that `release --any` may have been acted on without an answer.
It ended at `491a858`, where 132 of 134 rounds passed all 46 checks. On seed 73001, `layout` listed a leaver as a holder 9 ms after its release.

## Two failures of the end-to-end tests

**An impure kernel's resize was committed.** It looked as if the hash check had been bypassed. The history showed that
both supersteps of the move were of the test program's one pure phase. A resize can compare only what its shadows
replay. The program is now impure in every phase, and the documents state that limit.

**etcd found its port taken,** between our choosing it and its listening. Its start is now tried up to four times.
`tests/e2e/test_ports.py` takes the port from under a real etcd.

## The fifth check

This one was made while the runtime learnt to survive sick nodes, again without reading `src/`. It ran again and again as the code changed, so that
most breaches reached their authors within the hour.

**Making a node sick.** A preloaded library fails, spoils or holds the node's disk calls and allocations, and the test program calls it in each
kernel. A file in shared memory switches each ailment on, and counts how often it was met. That count matters: a node that
reads badly meets its fault only if the job goes back to a checkpoint, and a fault that did not land proves nothing. A full JOB disk is a real
one, so that etcd meets it too. The first library also replaced `cos`, which the runtime rightly takes for another library, so the odd cosine is a second build.

**Real compute needs a cheap answer.** A reference run costs as much as the job, so real compute on gigabytes seemed out of reach. `reef`'s stencil is linear over
single bits, and 2^n of its supersteps are one stencil with longer offsets. NumPy gives the answer for 6.9 GB after 1,200 supersteps in about two minutes.

### What it found

| Seed or test | What the record showed | Since |
|---|---|---|
| `test_sickness.py` | **A wrong answer.** A newcomer that erred only in kernels was caught by its shadow, and left spare. The next fall back to a checkpoint gave it tiles | mended |
| 92104, 92201, 92305 | **A hang.** A node whose mount hung was made coordinator. No client could find it, saves stopped, and healthy leavers were held for good | rarer, but [one form is open](#the-last-run) |
| 92407 | **A hang.** The coordinator's mount hung, two nodes died, and the job waited for a checkpoint that ten others could read | mended |
| 92203, 92308, 92600 | A coordinator whose mount hung stayed for up to 73 s, with no save meanwhile | about 13 s now |
| 90015, 90016; 95002 | With a full or stale disk, a change of coordinator silently cost the history its `step` events, and once a `rollback` | the rollback is kept, and a warning names the supersteps |
| 90101, 90102 | A node that could not allocate died unnamed, or tried for ever to rejoin | mended |
| 92108 | Such a node deposed a healthy coordinator within a second | mended |
| 92404 | A scratch disk that failed only some saves was never named | mended |
| 92103 | Once two nodes had been retired, a hung kernel held the job for ever | mended |
| 6 machines of 1.1 GB | Healthy newcomers were set aside as too slow seven times. A drain from 7 nodes to 4 went to 2, and took 119.7 s | mended: 36 s |
| 160 nodes | A recovery waited 60 s for a node whose kernel had hung, then dropped its copies and went back to a checkpoint | a limit: those are two losses |

### Checks that were changed

Each exemption needs the rig's own word that the fault was dealt and met. Without such a fault, no record is judged more leniently than before, but for the last two rows.

| The check | Now |
|---|---|
| Only the faulty are lost, and no node crashes | A node that has met its sickness may be lost. A crashing kernel or a want of memory may end it with a signal |
| The job never fails | It may, under a poison tile, and must then keep its save and be resumed |
| Every superstep and save is in the history | After a fault of a disk, but for the span that a warning names |
| A save survives one loss | A node that was set aside for a hang counts as a loss. On nodes with little memory the save may come back from a checkpoint, if the job says so and loses no work |
| A leaver stays a leaver from a second after its event's stamp | From the answer to its request, or a second after a client saw the event. A coordinator whose disk hung had stamped the event 6 s before it answered |
| A save is held against every later rollback | Only until a fall back to a checkpoint, which is itself judged |

A round whose last fault left too little memory used to be given up, though the job had rightly suspended (seeds 70167 and 96112). It is now granted nodes again.

A second auditor [read these changes](audit.md#the-auditors-own-changes), and tightened four of them before the last run.

### The last run

At `cd1c9bd`, on eighteen 8-core virtual machines. One ran the 258 fault tests, which all passed. The others ran three to six rounds at once, with `--timed`.
Each seed was new and ran once. The sixth check has since replaced its figures in the documents.

| Options of `campaign.py` | Seeds from | Rounds | Passed every check |
|---|---|--:|--:|
| none, and `--program orchard` | 112700, 112800, 112900, 113000 | 72 | 71 |
| `--rough`, with `glacier` and `highway` | 113100, 113200, 113300 | 45 | 44 |
| `--program reef` | 113400, 113500 | 24 | 24 |
| `--sick` | 113600, 113700 and so on to 114300 | 120 | 116 |

`apart.py` ran two jobs beside them. Seed 115001 had `--edge 383` and ten nodes on each of 11 to 16 machines. Seed 115002 had `--edge 831` and one node of three threads on each of 6 to 8.
Links between the machines went through tunnels, and their speed was not measured. A few small changes to `src/` came after `cd1c9bd`, and this run does not vouch for them.

**Open breaches.** No check was changed for any of these.

| Seed | What the record shows |
|---|---|
| 113903, 114110 | **A hang, which breaks promise 4.** The coordinator's mount hung, and it stayed coordinator for the two minutes and more until the test gave up. Supersteps went on, but no save, checkpoint or release. In both, its part of a checkpoint had hung and gone to a deputy, and another fault was near: a partition, or a pause of the ledger. Its `sick` event came in the instant of the cure. In 114110 so did its log's word that the ledger answered again, 145 s after it did. So after a failed call, the node probably hangs while reading the ledger's address from JOB |
| 115002 | **No periodic checkpoint finished in 270 s,** with one due every 60 s. The store needs 52 s for one at full speed, and there were two rollbacks 81 s apart. Two earlier runs of this job did no better. It was warned of |
| 115002; 112916 | `layout` listed a node as a holder 0.15 s after its release, and 0.24 s after its loss. Each question was asked before any client had seen that event, and no tile was on that node alone. This is seed 73001 again |
| 113209; 96005 at `dacc15a` | A leaver exited with 0, and its `released` event came 11 s later. Both times a node was paused and the ledger then went away, so the release was probably in the ledger and not yet in the history |
| 114112 | Just after a poison tile had failed the job, `layout` showed a save with no holders. The save was on disk. That `failed` event also gives its `step` as 0 |
| 114201 | `status` showed a save that the history never got, while the coordinator's mount was stale. The job later rolled back to that save |

### The hang, mended

The guess about 113903 and 114110 was close. After a failed call, a node looked the ledger's address up in JOB again, and its HTTP library also read the
credentials from there for each new connection. So a coordinator whose mount hung could not write its own resignation. The credentials are now held in memory,
and a list of the ledger's members that takes over 3 s to read is replaced by the last one. A new fault test pauses the ledger while the coordinator's mount hangs.
It gave up after two minutes before the change, and passed in 23 s after it. We changed both at once, so we do not know that each was needed.

The check was then repeated on one busy machine, with 36 rounds of which 33 passed. It found that the mend was too narrow, and in one place unsafe.

| Seed | What the record shows | Outcome |
|---|---|---|
| 120091 | The same hang with a stale mount, whose empty list replaced the good one | mended, and the new test has this case too |
| 120041 | A follower's mount hung just after a fall back to a checkpoint. It was never named, and one checkpoint took 152 s | mended: see below |
| 120040 | Two nodes were killed while the coordinator's mount hung. For 6 s `status` did not show that copies were missing | open |

Under Slurm a node also reads the list after each answer, to learn whether its ledger has been replaced. The first mend used the last list there too, which could have let
it believe a replaced ledger. That was taken back. Now a list that cannot be read in 3 s, or at all, makes the answer count as none.
Such a coordinator can write neither the record nor the history, so it puts its own retirement into the order, which needs only the network, and stops a failure timeout
later. Its successor names it. That costs a rollback to the last save. Our first try stopped without telling anyone, and the check rightly said that the node was never named.

We had read 120041 as a follower that nobody suspected. Run again, it showed something else. The follower was suspected, but the role changed hands twice before its trial, and
the second time went to that very node. It had joined by way of the history, so its first call to the ledger was still to come, and the first reading of the list
had no time limit. Every node now reads the list as it starts. A new fault test hands the role to such a node; it gave up after two minutes before the change.

## The sixth check

The list of promises was drawn up again from the requirements and the documents, without reading `src/`. The campaign had never put four things under faults:
a time loop, snapshots, phases that run ahead of the barrier, and a disk that spoils what it is given and reports success. Its small jobs also all saved every second superstep,
which no user would.

**A new program.** `marsh` has a loop that branches on reductions, reads a cell, prints and takes snapshots. `reef` had a cheap answer because it is linear, but a linear
program cannot branch on much. So `marsh` repeats one patch of 143 cells, and NumPy follows that patch alone. A repeating grid would hide a tile that was put in the wrong place,
so each cell is stored under a key made from its position. The answer for 6.7 GB then takes seconds, and covers every line of output, every export and every snapshot. It agreed with
the library at the first try.

**New faults and checks.** A node can now flip one bit of each write to a checkpoint or a snapshot. The test lets it write up to three checkpoints, and then kills both holders of a tile, so that the job
must go back to one. Half the sick jobs of `marsh` keep the default saves. Three new checks hold snapshots to being exact, reported once, and lost only for a cause that the documents name.

### Two passes while the code changed

| Pass | Version | Seeds from | Rounds | Passed as first judged | Wrong answers, or saves lost |
|---|---|---|--:|--:|--:|
| First | `a4a642e`, `23b79f6` | 200000 | 231 | 220 | 0 |
| Second | `20db236` | 210000 | 224 | 220 | 0 |

Each pass also had two jobs on separate machines, like [those of the final pass](#the-final-pass). Seed 120041 was run once more, and passed. This time its hung mount struck
the coordinator, so that says little about the old case, which has a test of its own.

| Seed | What the record showed | Since |
|---|---|---|
| 201325, 202011; 210324, 210609 | **One newcomer with wrong kernels suspended a healthy job,** which blamed the program. The newcomer had spoilt one resize, and was then chosen to receive a leaver's tiles. No work was lost. A first mend did not cover it | mended in `a78811e`; not seen in the 224 sick rounds of the final pass |
| 202010 | Such a newcomer spoilt seven resizes, and was named only after 124 s. It never owned a tile | open, though not seen again beyond 120 s |
| 200100 | A node that had been named sick was still draining when the job was suspended, and exited with 0 | mended in `75c33bd` |
| 200101, 211001 | **No periodic checkpoint finished in 350 s,** with one due every 90 s. The store needs 50 to 60 s for one, and also took snapshots. Each job had a rollback and a change of coordinator. It was warned of | open: `102ae02` did not cure it |
| 210515 | **A stall of 2.6 s** on links of 2 Mbit/s, which carried a drain's save and two waves. A partition had healed 7 s before | open |

**False alarms.** Four checks were changed, and someone else [read the changes](audit.md#the-fifth-audit).

| Seeds | The check | Now |
|---|---|---|
| 200000 | A bad link costs one end. The other end was retired 7 s after the cure, for failing reads | An end is not counted if the test made it sick and the job named it |
| 200002, 200308 | A snapshot is reported once. It was written again after `amend` went back before it | Those beyond the amended checkpoint must be written again, once |
| 202201, 202402 | A leaver stays `leaving`. One that was also sick showed as `sick` | It may, with the same deadline |
| 202306 | A sick node is named. This one could not allocate 10 ms after it began, and never joined | Unless it never joined, and exited with an error |

Four more alarms were left to stand, because an exemption could hide a real fault.

| Seed | Why we do not blame the runtime |
|---|---|
| 201012 | The test sent SIGTERM within milliseconds of starting a node, which died of it before it could have set a handler |
| 202311 | A node ran out of memory and was named in a `fault` event. The test suspended the job before it had got back to that superstep, so no `sick` event followed |
| 210503 | A stall of 2.9 s, while the coordinator was cut off. It owned no tiles, so the check took it for a newcomer |
| 210515 | A new coordinator was announced while the ledger was paused. `status` shows that its term began in the half second between two pauses |

### The final pass

At `cf06851`, on thirteen 8-core virtual machines, with three to eight rounds at once on each, and `--timed`. Each seed was new and ran once.
[docs/promises.md](../docs/promises.md#the-five) has the figures, marked *Seen*.

| Options of `campaign.py` | Seeds from | Rounds | Passed every check |
|---|---|--:|--:|
| none | 220700 | 40 | 39 |
| `--rough`, with `glacier` and `highway` | 221000, 221100 | 54 | 53 |
| `--program marsh`, plain and `--rough` | 220000, 220100 | 45 | 45 |
| `--sick` | 220200 | 32 | 30 |
| `--sick --program marsh` | 220300, 220400, 220500, 220600 | 128 | 122 |
| and `--only odd_kernels odd_kernels full_scratch ordinary` | 220800, 220900 | 40 | 40 |
| and `--only full_disk slow_store flipped_writes bad_mount ordinary` | 221200 | 24 | 23 |

`apart.py` ran two jobs beside them, on machines of 4 cores. Their links went through tunnels, whose speed was not measured.

```
apart.py grant sicken:flipped_writes crash reclaim sicken:hung_mount --machines 13 --working 9 --nodes-each 12 \
    --memory 1200M --marsh 450 60 10 --gap 25 --seed 222000
apart.py grant crash sicken:flipped_writes reclaim --machines 9 --working 6 --threads 3 \
    --marsh 1400 40 20 --gap 50 --checkpoint 90 --seed 222001
```

No check was loosened for any of these.

| Seed | What the record shows |
|---|---|
| 220609 | **One sick node cost nine snapshots.** Its mount had hung before it was made coordinator. It was named after 17 s, but kept the role for 60 s, with no checkpoint. The snapshots were then given up for a leaver that had 60 s left. Mended in `5c8e348`. Our new check had let a leaver that was long gone excuse them, and no longer does; no other round lost a snapshot |
| 222001 | **No periodic checkpoint finished in 350 s,** for the third time. The last one, when the job was suspended, took 74 s |
| 221005 | **A stall of 2.2 s,** at the switch of a drain, with two waves open, on lossy links of 6 Mbit/s |
| 221204 | **A healthy node was named sick** while the job's disk was full. Its trial write failed, and another node's fitted |
| 220425 | A node whose allocations failed before it joined logged that the ledger did not answer, "Out of memory", and was still there 150 s later. The round was given up, so its answer is unknown |
| 220222 | A full scratch disk that failed a save only now and then was named after 142 s. Saves went on |
| 220423, 220520 | A node with other arithmetic exited with the right message while there was no ledger or no coordinator, and left no `refused` event |
| 220313, 220606 | As 202311: the job was suspended before it could try that superstep again |
| 220229 | As 114112: just after a poison tile had failed the job, `layout` showed a save with no holders. It was on disk |
| 220721 | As 113209: a leaver exited 1.6 s before its `released` event, while the coordinator was paused |
| 222000 | A node that started in the instant of `amend` exited with an error, as the old program had gone |

### After the last fixes

Three changes to the runtime came after `cf06851`: `302e946`, `5c8e348` and `32b66ad`. So 165 more rounds ran on the last of them, with 2,240 faults and new seeds from 230000.
They were of the same kinds, and 16 aimed at bad mounts. No snapshot was given up without cause, the worst stall was 1.99 s, and the slowest release took 98 s. The jobs on separate machines were not repeated.

164 rounds passed every check. In 230214 a node's mount went stale before it had joined. Like the node of 220425, it took that for a missing ledger, and was still there 150 s later.
The job went on and wrote its checkpoints, but the round was given up, so its answer is unknown. That is open.

### After two more fixes

Two further changes to the runtime followed, `f0014b8` and `f23bc0b`. A second person who wrote none of it repeated the check after each, with `--timed`, on six 8-core virtual machines.
Each seed was new and ran once, and no check was changed. The jobs on separate machines were not repeated.

| Options of `campaign.py` | At `511ead7`: seeds from | Passed | At `22a8e53`: seeds from | Passed |
|---|---|--:|---|--:|
| none | 240100 | 27 of 28 | 241100 | 16 of 17 |
| `--rough --program glacier` | 240600 | 17 of 17 | | |
| `--rough --program highway` | 240700 | 21 of 21 | 241700 | 12 of 12 |
| `--program marsh` | 240000 | 13 of 13 | 241000 | 8 of 8 |
| `--sick` | 240200 | 15 of 16 | 241200 | 10 of 10 |
| `--sick --program marsh` | 240300 | 16 of 16 | 241300 | 10 of 10 |
| and `--only bad_mount bad_mount ordinary` | | | 241500 | 8 of 10 |
| All | 1,776 faults | 109 of 111 | 921 faults | 64 of 67 |

The 176 jobs that ended were exact, no save was lost, and the slowest release took 68 s. These five rounds count as failed, and nothing has been mended for them.

| Seed | What the record shows |
|---|---|
| 241106 | **A stall of 2.2 s,** on links of 2 Mbit/s, in a grow from 2 nodes to 8 while others were reclaimed. A partition had healed 7 s before, and the ledger had been killed 3 s before. No other stall passed 2 s |
| 241506 | **A node with a hung mount was named, but was still there 125 s later.** It exited, with the right error, only once the test had given up on it. Unlike the earlier cases, it had joined. The job went on and wrote checkpoints, but its answer is unknown |
| 241503 | A node's mount hung 40 ms after it started. It never joined, logged nothing, and was still there 150 s later, much as in 230214. The job went on, but its answer is unknown |
| 240105 | A coordinator whose link the test had slowed was named sick, and exited with an error. Its successor logged it as `lost` 1.9 s later, and the check allows 1 s. The exit was right; the history trailed it |
| 240206 | The check charged a poison tile with three processes. Two were leavers that the test itself had killed and wiped on their release, 0.3 s before the poison was met. So the check is at fault here, and not the runtime. It was left as it is |

## The seventh check

The campaign steers clear of many faults, and its checker has exemptions. So this check used [the frozen list](../tests/faults/PROMISES.md), the scenes of
`promise_check.py`, and its judge, which has none. It was made independently of the runtime and of the fixes in [bugs/](bugs/README.md).
Every node was a process of its own, on one machine. Each seed was new, and no round was played again or set aside.

| Version | Command, in `tests/faults` | Seeds | Rounds | No breach | Faults |
|---|---|---|--:|--:|--:|
| `e0574b9` | The scenes, while they were being brought in | 920001 to 920045, 921000 to 921015, 921100, 922000 to 922037 | 100 | 78 | 823 |
| `a07c078` | `promise_check.py --seed 930000 --jobs 11 --rounds 900 --minutes 24`, and `--scenes hundred` | 930000 to 930182, 931000 | 184 | 153 | 1,593 |
| `a07c078` | `campaign.py --timed`: plain, `--rough` and `--sick`, with six programs | 932000 to 932015, 932100 to 932122, 932200 to 932217 | 57 | 56 | 683 |
| `0093a5c` | `promise_check.py`, with 20 of the shorter scenes; then `hundred`, `heavy`, `stuck` and `incurable` | 940000 to 940078, 941000, 941001, 942000 to 942005, 942100 to 942103 | 91 | 83 | 810 |

The campaign's own checker passed 54 of its 57. In all there were 10,740 node processes, 1,615,494 supersteps, 31,494 saves, 6,148 resizes, 4,689 demands for a node,
and 2,353 rollbacks and resumes. Three jobs had 112 nodes. Up to some twenty rounds shared six to twelve cores with other work, and the load was 90 to 255 on 32 cores.
The full test suite ran beside all but the first row, so **no stall here is a clean measurement.** Later versions were not checked.

**408 jobs finished, all exact:** 384 by digest and output, and 24 by output alone. So were 517 exports and 960 snapshots. 14 jobs were cancelled on purpose.
10 were given up, so their answers are unknown. No single loss and no stop went back past a save, no fall back went past a checkpoint, and no log has a broken invariant.

### Breaches at `a07c078` and `0093a5c`

*New* means that no earlier check had it.

| Id | Rounds | What the record shows |
|---|---|---|
| B14, D31 | `twosick` 930041, 930069, 930097, 930125, 930181 | **New. Two nodes that crash or run out of memory at once fail the job,** which blames the program, though healthy nodes remain. In two rounds the two faults were not even alike. Its save is on disk. These five were given up. `0bf2ac7` failed so on two of three of these seeds |
| B14, D31 | `sicksmall` 930138, 940077 | One node ran out of memory, one was left, and the job failed with ["no node to spare"](bugs/one-more-sick-node-fails-the-job.md). Both were resumed, and ended exactly |
| B8 | `stuck` 942000, 942003 | Leavers stayed 136 s, until the test healed the fault: [no ledger](bugs/some-releases-have-no-last-resort.md), or all asked back on a store of 3 kB/s. Most had no warning that named them |
| B7 | `stuck` 942000 | Once the ledger was back, the overdue release was followed by [a rollback](bugs/slow-drain-ends-in-a-rollback.md), which lost no saved work |
| D13 | `calm` 930134 | **No save for 227 s, with no fault,** on links of 4 Mbit/s. The job was still `exposed` 80 s after a release, and the round was given up |
| D31 | `incurable` 930015, 930099, 930127 | **New on real processes.** The coordinator's disk failed, and all others were asked back. The job stood for 90 s, since [only a coordinator publishes a checkpoint](bugs/save-missing-from-the-history.md). It then suspended as not fitting, though two healthy spares had joined. The scene then waited in vain for one node to settle, which was its own mistake |
| B10 | campaign 932200 | **New. A standstill of 12.3 s at a switch,** two supersteps after a kernel had taken 12 s on a node that had since gone. The cause is not known |
| B10 | `calm` 930050, 930134, `churn` 930133, `heavy` 941001, campaign 932011 | Stalls of up to 4.7 s [on slow links](bugs/a-grow-on-full-links-stalls.md), and one of 2.2 s [on busy cores](bugs/moving-bytes-stalls-supersteps.md) |
| D32 | `zombie` 930067, 930123, 930151 | No superstep for 60 s while most nodes slept. That is the price of the wait of 120 s for the only copies of a save |
| D10 | `hosts` 930150 | The job had shrunk to one host, lost three of its nodes there, and went back to a checkpoint. The judge counts a host as one loss, and says B3 |
| D14 | `store` 930044, 930100 | No checkpoint for the 140 s in which the store failed every write, or crawled |
| D38 | `sickjoin` 930042, 930070, 930098, 930126; campaign 932100 | [A mount that fails before its node joins](bugs/a-joiner-with-a-hung-mount-never-exits.md) is never named |
| D39 | `sickstops` 940001, 940021 | A node that had been named sick exited with 0, as the job was suspended within a second |
| D22 | `deadlines` 940052 | 9 s for a `--within` of 2, with the ledger away, and no warning |
| D49 | 7 rounds, as `tight` 930020 | SIGTERM killed a node within 0.1 s of its launch |
| D49 | `small` 930109, `stops` 930168, `deadlines` 940032 | A leaver exited with 1: lost in a partition, or unreleased at its deadline. In 930109 a firewall refused it, and the history says "it has stopped" of a living node |

At `e0574b9` there were also gaps in the history (D45 in 7 rounds, D46 in 3), a healthy node blamed on a slow store (D40, `store` 920015), late leavers that were cut off or had
a hung mount (B8, `stuck` 920018, `sickjoin` 920038), and [a lost node that undid a suspension](bugs/lost-node-undoes-suspend.md) (D50, `stops` 920041). None came back, and the last has been mended since.

### The check's own mistakes

They are counted above as they were judged, but for the last. Each scene or rule has been corrected.

| Round | Judged | Mistake |
|---|---|---|
| `hundred` 921100 | B1 | The reference had another tiling. With the job's, it gives the job's digest |
| `sickstops` 930029, `sicksmall` 930054 | D33 and D49; B10 | A node was dealt the same sickness twice, which erased the note that it had met it |
| `incurable` 922023 | A hang | As the three above: one node alone never settles |
| `stops` 921015 | B7 | A new rule blamed a release for the rollback that a partition had caused |

### Not exercised

B13, D7, D9, D54, D55 and D57 to D61 at all. D1 on a mix of processors, D15 with power cuts, D5 beyond odd arithmetic, D52 and D56 beyond exit codes. D12, D20, D21, D25, D27, D29, D32, D34, D35, D37 and D42 to D44 were
judged at most by the campaign's checker, and D30 by nothing. No job ran on more than one machine.

## The eighth check

It was made as the seventh was, independently of the work on the runtime, while the last fixes came in. Eleven scenes are new: `longsteps`, `noledger`, `walled`, `crashes`, `scribe`,
`wrong`, `chatty`, `relapse`, `strangers`, `copies` and `runs`. Every node was a process of its own, and each seed was new. One run (958000 to 958018, and 959000) was stopped after 20 s to free the processors, and is not counted.

| Version | Command, in `tests/faults` | Seeds | Rounds | No breach | Faults |
|---|---|---|--:|--:|--:|
| `c5e65ec` | `promise_check.py`: the old scenes, the new ones, and those with a full disk | 950000 to 950166, 951000 to 951043, 952000 to 952023 | 235 | 181 | 1,651 |
| `106700f` | `promise_check.py` | 953000 to 953125 | 126 | 95 | 880 |
| `f56ddda` | `--scenes wrong scribe` | 954000 to 954059 | 60 | 12 | 60 |
| `8d27d6e` | `promise_check.py`, and `--scenes hundred` | 955000 to 955196, 956000 | 198 | 154 | 1,429 |
| `8d27d6e` | `campaign.py --timed`: plain, `--rough` and `--sick`, under both judges | 957000 to 957005, 957100 to 957103, 957200 to 957203, 957300 to 957303 | 18 | 18 | 250 |
| `a452056` | `promise_check.py`, each scene once | 960000 to 960038 | 39 | 28 | 274 |

The scenes had 12,795 node processes, 1,445,494 supersteps, 43,561 saves, 7,293 resizes, 5,381 demands for a node, and 2,732 rollbacks and resumes. One job had 112 nodes, and no breach.
Up to 16 rounds shared 5 to 14 cores with other work, and the load was up to 395 on 32 cores, so **no stall here is a clean measurement.**
**Versions after `a452056` were not checked.** They take back the changes to the pacing of resizes that the last three rows had.

**594 jobs finished, and three of them with a wrong answer:** `wrong` 951003, 953060 and 953099. In each a node computed wrongly just before a suspension, which made no audit.
That was mended by `f56ddda`. All 54 later rounds of that scene stopped in doubt. The judge counts such a stop against B14, as it does every `failed`.
All 463 exports and 859 snapshots of the scenes were exact. 16 jobs were cancelled on purpose, 58 stopped in doubt, and 8 were given up, so their answers are unknown.
No loss of a single node and no stop went back past a save, and no fall back went past a checkpoint.

### Breaches at `8d27d6e` and `a452056`

| Id | Rounds | What the record shows |
|---|---|---|
| B3, D10 | `hosts` 955050 | The job had shrunk to one host, lost two nodes there, and went back to a checkpoint. The judge counts a host as one loss |
| B8 | `stuck` 955102, 955180; `trio` 955110, 955149 | [Leavers stayed](bugs/leavers-stay-if-the-save-cannot-be-written.md): all were asked back on a full disk, or, which is **new**, the ledger was away and a recovery waited for it |
| B7 | `deadlines` 955023, `stuck` 955141 | [The last resort](bugs/a-release-needed-supersteps.md) rolled back: for a deadline of 2 s on a crawling link, and for a kernel that hung everywhere |
| B10 | All six of `longsteps`; `calm` 955030 | In a deep shrink supersteps grew by up to 48 s before the commit, though none passed the new size's length. On 4 Mbit/s, stalls of up to 2.9 s |
| D29 | `calm` 955030 | **New.** A grow on 4 Mbit/s had not ended after 149 s, and the round was given up. The pacing that it had has been taken back |
| B14 | `sickstops` 960001 | A kernel crashed on a job's only node, and the job failed with its save on disk |
| D40 | `store` 955095 | **Five healthy nodes were retired for a store that was slow for all.** [Mended](bugs/full-or-slow-store-retired-healthy-nodes.md) after this check |
| D38, D39 | `twosick` 955131 | **New.** [A node that was lost while its kernel hung](bugs/a-lost-node-with-a-hung-kernel-stays.md) was never named, and stayed |
| D38 | 4 of `sickjoin` | [A mount that hangs before its node joins](bugs/a-node-too-sick-to-join-is-not-named.md) is never named |
| D50 | `stops` 955000, 960000 | **New.** `suspend` was undone: by [a node that was paused as it started](bugs/a-signal-before-a-node-has-begun.md), and by [a joiner, as the job was also suspending itself](bugs/a-joiner-undoes-a-suspension-that-was-under-way.md) |
| D24, D39, D49 | 16 rounds, as `noledger` 955026, `sickstops` 955118 | [Exit codes, where the promises collide](bugs/exit-codes-where-promises-collide.md) |
| D49 | `stops` 955000, `small` 955033, 960033 | [SIGTERM killed a node](bugs/a-signal-before-a-node-has-begun.md) within 0.1 s of its launch |
| D32 | `zombie` 955051, 955129 | No superstep for 60 s while most nodes slept: [the wait for the only copies of a save](bugs/a-minority-gave-up-the-save.md) |
| D14 | 10 rounds, as `fulldisk` 955018 | No checkpoint for as long as the store was full, failed or crawled |
| A crash | `sicksmall` 955073 | **New.** A want of memory in zstd was a broken invariant. Mended after this check |

No rule judges warnings, but about one round in twenty had [an untrue one](bugs/a-false-gap-in-the-history.md) of a gap in the history.

The earlier versions also had these, which did not come back: two sick nodes that failed the job, a recovery that never ended among firewalled newcomers, a lost node that undid a suspension, rollbacks for long supersteps,
late leavers without the ledger or without saves, and no saves for a program that prints on a full disk. Two more did not come back, though nothing mended them:
[no save for 261 s on thin links](bugs/no-saves-on-thin-links.md) (`calm` 950050, 953108), and [leavers that were cut off from everything](bugs/cut-off-leaver-took-the-last-copy.md) and stayed (`stuck` 953024, 953102).
`test_random_sickness[4]` failed once, as a node whose scratch disk spoilt only some saves was never named. `106700f` mended that.

### The check's own mistakes

They are counted above as they were judged.

| Round | Judged | Mistake |
|---|---|---|
| Those with a full disk, up to 951043 | No breach | **The disk did not stay full.** The ledger moves off a full disk, and that freed 125 MB within seconds. The scenes now take that room too. The campaign's `full_disk` still does not |
| `longsteps` 951019, 951030, 951041 | B10 | Some stalls were measured against supersteps of the amended program, which had no pace |
| `noledger` 951009, 951042 | D33 | The nodes had exited at their deadline. That is D24 |
| `deadlines` 953062 | D22 | A warning named the leaver in its text, and another in its field |
| `cancel` 950061, `crashes` 951040, `tight` 953106 | A hang | The scene paused an etcd that had gone, or waited for a job that it had given too few nodes |
| `trio` 955110, 955149 | A hang, and D48 | A second member of the ledger was wiped 3.5 s after the first, which had not yet caught up. D36 allows one. The scene is unchanged |

Two parts of the judge had had no second reading, and both were too lenient. `headless` took any exit of `run` for a refusal, and never asked that `amend` be refused.
The rule that no rollback follows a release took the job's own `last_copy` as an excuse, or any loss since the last rollback, or a fault on any node. It now wants a fault on a node that was lost just then.
The campaign's checker no longer excuses gaps in the history, a save that is lost to `exposed` or to a deadline, or what `status` claims without a coordinator.

### Not exercised

B13, D7, D9, D60 and D61 at all, and D30 by nothing. D1 on a mix of processors, D15 with power cuts, D5 beyond odd arithmetic, D55's move of JOB, D58 beyond a search for keys, and D59 beyond the modes of folders.
D12, D21, D25, D27, D32, D34, D35, D37, D42 and D43 were judged at most by the campaign's checker. `heavy` was not played, and no job ran on more than one machine.

## The ninth check

It was made as the eighth was, independently of the work on the runtime but for one small fix below. Ten scenes are new: `medleys`, `languages`, `slips`, `kestrels`, `lone`, `estimates`, `moves`, `slurm`,
`wronger` and `hidden`. The judge now also holds deadlines to D21, and some warnings to what happened. Every node was a process of its own, and each seed was new.

| Version | Command, in `tests/faults` | Seeds | Rounds | No breach | Faults |
|---|---|---|--:|--:|--:|
| `cb45b61` | `promise_check.py`: each old scene twice, `hundred` and `heavy` too | 970000 to 970077, 972000 to 972003 | 82 | 63 | 561 |
| `cb45b61` | The new scenes as they were written, and the harsher old ones | 971000 to 971007, 971100 to 971123, 974000 to 974039, 975000 to 975064, 977000 to 977013 | 151 | 121 | 980 |
| `cb45b61` | `--scenes wronger` | 976000 to 976099 | 100 | 6 | 215 |
| `cb45b61` | `campaign.py --timed`: plain, `--rough` and `--sick`, under both judges | 973000 to 973003, 973100 to 973103, 973200 to 973203 | 12 | 7 | 180 |
| `e31d150` | `promise_check.py`: each scene but `hundred` and `heavy`, and more of those with silences | 978000 to 978056, 979000 to 979048, 980000 to 980022 | 127 | 101 | 1,058 |
| `4f58019` | 26 of the scenes | 981000 to 981100 | 101 | 84 | 674 |
| `9a1e29c` | 20 of the scenes, and `hundred` | 982000 to 982050, 983000 | 52 | 46 | 360 |
| `fb9ac63` | Mostly `wronger` | 984000 to 984037 | 38 | 11 | 242 |

The 651 rounds of scenes had 11,219 node processes, 1,774,813 supersteps, 66,796 saves, 5,540 resizes, 4,428 demands for a node, and 2,469 rollbacks and resumes. Three jobs had 112 nodes, and no breach.
Up to 11 rounds shared 7 cores with builds and other tests, and the machine's load was 23 to 388 on 32 cores, so **no stall here is a clean measurement.**
The run from 980000 was stopped early, and its unfinished rounds are not counted. The build of `4f58019` followed an interrupted one, and may have had stale parts. **Versions after `fb9ac63` were not checked.**

**486 jobs finished, and three of them with a wrong answer:** `wronger` 976001, 976035 and 976099. [A wrong node was alone at a suspension](bugs/a-wrong-node-that-is-alone-at-a-suspension.md).
At `fb9ac63` those three seeds, and all 29 new rounds of that scene, stopped in doubt or ended exactly. A job that only ever had one node, a wrong one, [could then still be resumed to a wrong answer](bugs/a-wrong-node-went-without-an-audit.md).
All 427 exports and 1,354 snapshots were exact. 8 jobs were cancelled on purpose, and 10 were given up, so their answers are unknown. 147 stopped in doubt, each with a wrong node or a faulty program.
The judge counts the stops for a wrong node against B14, which is why so few rounds of `wronger` have no breach. No loss of a single node and no stop went back past a save, and no fall back went past a checkpoint.

### New breaches

| Id | Rounds | What the record shows | Since |
|---|---|---|---|
| B1 | The three above | **A wrong answer** | mended |
| D33, D36 | `zombie` 978012 | Three nodes of five slept, and the ledger was wiped. A newcomer took office, counted the two healthy nodes as lost too, and gave up the save at once | [mended](bugs/a-majority-gave-up-the-save.md). That seed then waited, and went on from memory |
| D32 | `amends` 982043 | A resume stood for 95 s, for a node that had exited long before. The new waits for silent nodes brought this | [mended since](bugs/an-old-loss-holds-up-a-later-recovery.md) |
| B8 | `hidden` 978023, 978054, 978055; `stuck` 981077 | Leavers that were cut off, or on 20 kbit/s, stayed until that was mended. The eighth check saw it too, but it had no page | [open](bugs/a-leaver-that-is-cut-off-stays.md) |
| D30 | `estimates` 971007, 981080 | Three estimates were 27 to 33% too long | [open](bugs/an-estimate-can-be-a-third-too-long.md) |
| B2 | campaign 973201 | As 114112: `layout` showed a save with no holders after the job had failed | [mended](bugs/a-failed-job-showed-a-save-with-no-holders.md), by the checker |

### Known breaches that came again

| Id | Rounds | What the record shows |
|---|---|---|
| B8 | `stuck` 978052, 981051 | [All were asked back on a store that was full or crawled](bugs/leavers-stay-if-the-save-cannot-be-written.md) |
| D22 | `deadlines` 981041 | 12 s for a `--within` of 5, with the coordinator paused and the ledger away, and no warning |
| B7 | `stuck` 970063 | [The last resort](bugs/a-release-needed-supersteps.md) rolled back, for a kernel that hung everywhere |
| B3, D10 | `hosts` 970011 | The job had shrunk to one host, which died. The judge counts a host as one loss |
| B10 | `churn` 970029, 970068; `calm` 980007, 981084, 982047 | Up to 3.4 s [on slow links](bugs/a-grow-on-full-links-stalls.md) |
| B10 | `heavy` 972001, 982023 | 2.9 s, and **4.6 s after that was [worked on](bugs/moving-bytes-stalls-supersteps.md),** in a grow from 2 nodes to 11. The full test suite shared its cores, so it wants a quiet machine |
| B10 | All four of `longsteps` | [A deep shrink slows before its commit](bugs/a-deep-shrink-slows-before-its-commit.md) |
| D32 | `zombie` 970051, 978039, 978048, 979012 | No superstep for 60 s: [the wait for the only copies of a save](bugs/a-minority-gave-up-the-save.md) |
| D14 | 7 rounds, as `store` 981061 | No checkpoint while the store was full or failed, or during that wait |
| D38 | 6 of `sickjoin` | [A mount that hangs before its node joins](bugs/a-node-too-sick-to-join-is-not-named.md) is never named |
| D24, D39, D49 | 25 rounds, as `noledger` 979028 | [Exit codes](bugs/exit-codes-where-promises-collide.md), and [SIGTERM at a launch](bugs/a-signal-before-a-node-has-begun.md) |
| D45 | 16 rounds up to `e31d150`, and none since | [A false gap in the history](bugs/a-false-gap-in-the-history.md). Four of them are in the first row, which was judged before that rule, and count as having no breach there |

### The check's own mistakes

They are counted above as they were judged.

| Rounds | Judged | Mistake |
|---|---|---|
| `languages` 971104, 971112, 971120 | B1 | The reference took supersteps for time steps. With the right count it gives each job's digest |
| 18 of `wronger` from 976000; 979023, 984002 | A hang | The scene went on with a job that had stopped in doubt. It still does if the stop comes late |
| `kestrels` 971005; `medleys` 971111, 974002, 974007, 974010 | A hang | The scene waited for every node to work, with fewer tiles than nodes |
| `slurm` 971000, 974000, 974016; 971100, 971108, 971116 | A hang; D50 | It named an allocation wrongly; the judge did not know that `submit` resumes a job |
| `slurm` 971000, `slips` 971102 | D21 | The new rule read deadlines from the last status of a job that had ended |
| `hidden` 977005 | B8 | The leavers were paused through their deadline |
| `estimates` 980002 | A hang | Its program had not been built |
| `trio` 978053 | A hang | As in the eighth check, members of the ledger lost their disks 4 s apart, before the last had caught up. D36 allows one. The ledger never came back, and the scene is unchanged |

The new scenes and rules have had no second reading.

### Not exercised

B13 was read and not run: `src` and `include` are C++, but for the C and Fortran bindings, the messages' definitions and the report's page. D12 and D25 were judged only by the campaign's rules.
D1 on a mix of processors, D15 with power cuts, D5 beyond odd arithmetic, D7's check mode, `overwrites` and staggered points, D9's messages, D58 beyond a search for keys, D59 beyond the modes of folders, and D61 with SEG-Y or shots.
Warnings are judged only for gaps in the history, and for a few causes that were never dealt. No job ran on more than one machine.

## The tenth check

Made at `a493a1a` independently of the work on the code. **Later versions were not checked.** Every node was a process of its own, and every seed but 982023 was new.

| Command, in `tests/faults` | Seeds | Rounds | No breach |
|---|---|--:|--:|
| `promise_check.py`: each usual scene four times | 1000000 to 1000195 | 196 | 160 |
| 31 of the scenes again | 1002000 to 1002199 | 200 | 179 |
| `--scenes hundred`, of 112 nodes | 1001000, 1001001 | 2 | 2 |
| `--scenes heavy` | 1001100, 1001101, and 982023 four times | 6 | 2 |
| `campaign.py`: plain, `--rough` and `--sick`, untimed and under its own checker | from 1003000, 1003100 and 1003200 | 24 | 24 |

The 404 rounds of scenes had 7,734 node processes, 3,003 faults, 992,845 supersteps, 2,833 demands for a node, and 1,974 rollbacks and resumes.
The load was 45 to 330 on 32 cores, so **no stall here is a clean measurement.**

**369 jobs finished, and none with a wrong answer.** All 314 exports and 802 snapshots were exact. 11 jobs were cancelled on purpose, 23 stopped in doubt, each with a wrong node or a faulty program, and one was given up.
A second checker, which shares no code with `strict/`, ran 353 of those jobs and the campaigns' 24 again in one process, and got the same digests and output. It also judged rollbacks and releases.
No loss of a single node went back past a save, and no fall back to the disk went past a checkpoint.

### New breaches

| Id | Rounds | What the record shows |
|---|---|---|
| B16 | 139 rollbacks, as in `crashes` 1000069 | A recovery from memory went to a save that was older than a reported checkpoint. The checkpoint stayed. Only the second checker saw it |
| D32 | `zombie` 1002011 | [The wait for an old loss](bugs/an-old-loss-holds-up-a-later-recovery.md) came back when the next loss was the coordinator's: 110 s, for 0.6 s of work. Repeated 3 times of 3 |
| D22 | `deadlines` 1000025 | The ledger went away between a drain's commit and the release, and the deadline passed with no warning. Repeated 5 times of 5 |
| B8 | `stuck` 1000124 | Leavers that were cut off, and left by themselves, took up to 120.8 s. Repeated 6 times of 6. Only the second checker saw it |

### Breaches that came again

| Id | Rounds | What the record shows |
|---|---|---|
| B10 | `heavy` 982023, all four runs | 2.3 to 4.0 s in a grow on 600 Mbit/s. It still wants a quiet machine |
| B10, D13 | `calm` 1000081, 1000130 | On slow links, [stalls](bugs/a-grow-on-full-links-stalls.md) of up to 5.8 s, and [no save](bugs/no-saves-on-thin-links.md) for up to 283 s |
| B10 | All four of `longsteps` | [A deep shrink slows before its commit](bugs/a-deep-shrink-slows-before-its-commit.md) |
| B14 | 3 of `crashes`; `sicksmall` 1002025; 13 of `wrong` and `wronger` | The job stopped: for [many crashes](bugs/many-crashes-stop-the-job.md), for a crash on its only working node, and in doubt |
| B16 | `zombie` 1000012, 1002166; `hidden` 1002012, 1002074 | Both holders were [hidden for longer than the wait](bugs/a-majority-gave-up-the-save.md). Only the second checker counts it |
| B3, D10 | `hosts` 1000011, 1000158 | All working nodes were on one host, which lost several |
| D32 | `zombie` 1002135, 1002166 | [The wait for the only copies of a save](bugs/a-minority-gave-up-the-save.md) |
| D14 | 5 rounds, as `store` 1000018 | No checkpoint while the store was full or failed |
| D38 | `sickjoin` 1000016, 1000163 | [A node too sick to join](bugs/a-node-too-sick-to-join-is-not-named.md) is never named |
| D24, D39, D49 | 23 rounds, as `noledger` 1000028 | [Exit codes](bugs/exit-codes-where-promises-collide.md), and [SIGTERM at a launch](bugs/a-signal-before-a-node-has-begun.md) |

`trio` 1002178 was given up, as before: two members of the ledger lost their data 5 s apart, and D36 allows one. One member with an old disk, tried alone, caught up 3 times of 3.

### What the judge lets through

The ninth check's scenes and rules now had their second reading. Nothing was changed.

- `checkpoint_is_kept` skips rollbacks from memory, and `leavers_go_in_time` allows a second. Each hid a breach above.
- Any earlier `suspended` or `released` satisfies `suspend` and `release --wait`, and any earlier checkpoint of that step satisfies `checkpoint`.
  A fault that was once dealt to a node excuses all later blame of it, and any fault of the ledger or the site excuses an exit with an error.
  The second checker is stricter in these, and found nothing more but nodes that could not start on a stale store.
- A demand whose command got no reply is not timed, and `medleys` compares output but no digest. The rig kills a node at `released`, so few exits after a release are timed.

### Not exercised

As in the ninth check. D32 and B10 were not judged in the campaigns, and the second checker's timed rules not under wrong clocks.

## The eleventh check

Made after the fixes that followed the tenth, independently of the work on the runtime. Every node was a process of its own, and every seed was new. **Versions after `62803d9` were not checked.**

First the judge was made stricter. A deadline has no slack, and a demand is timed even if it got no reply. `suspend`, `release --wait` and `checkpoint` need an event of their own time.
A fault excuses blame or an exit only until the job has stepped on for 30 s, or its node has been replaced. `medleys` compares a digest. These changes have had no second reading, and they found nothing new.

| Version | Command, in `tests/faults` | Seeds | Rounds | No breach |
|---|---|---|--:|--:|
| `322c495` | `promise_check.py`: each usual scene | 1100000 to 1100048 | 49 | 38 |
| `322c495` | 21 scenes, most with leavers, deadlines, or sick or wrong nodes | 1101000 to 1101068 | 69 | 49 |
| `a6a1d65` | `--scenes hundred`, of 112 nodes | 1102000 | 1 | 1 |
| `62803d9` | Each usual scene, and then 16 of those kinds again | 1103000 to 1103159 | 160 | 104 |

The 279 rounds had 4,889 node processes, 1,968 faults, 1,199,637 supersteps, 1,882 demands for a node, and 1,199 rollbacks and resumes.
The machine's load was 40 to over 100 on 32 cores, so **no stall here is a clean measurement.**

**230 jobs finished, and none with a wrong answer.** All 227 exports and 915 snapshots were exact. 2 jobs were cancelled on purpose, and 47 stopped in doubt, each with a wrong node or a faulty program. None was given up.
No loss of a single node went back past a save, and no fall back to the disk went past a checkpoint. The tenth check's new breaches of B8, D22 and D32 did not come again.

The tenth check's second checker ran 228 of the jobs again in one process, and 226 agreed. In `hidden` 1100013 and `amends` 1103003 the rig had amended the job with an end that it had already reached.
Each finished the iteration that it had begun, as [is documented](../docs/one-computation.md), and was exact for the supersteps that it ran.

| Id | Rounds | What the record shows |
|---|---|---|
| D38 | `twosick` 1100015 | **New.** Eight nodes had been retired within a minute, which is D44's bound. A ninth's kernel hung, and the job stood for 135 s, until that was cured, with the node unnamed. Seen once, and not repeated |
| B16 | 76 rollbacks | [A save was a little older than a reported checkpoint](bugs/an-old-save-beat-a-newer-checkpoint.md). The judge allows three minutes, so only the second checker counts it |
| B16 | 7 rounds, as `hidden` 1100013 | No holder of a tile could be reached [before the wait ended](bugs/a-majority-gave-up-the-save.md). Only the second checker counts it |
| B14 | 45 of `wrong` and `wronger`; `crashes` 1101041; 4 more, as `sickstops` 1101017 | The job stopped: in doubt, for [many crashes](bugs/many-crashes-stop-the-job.md), and for a crash with no other node at work |
| B8 | 4 of `stuck`, as 1103026 | [All were asked back on a store that was full or crawled](bugs/leavers-stay-if-the-save-cannot-be-written.md) |
| B7, D22 | `deadlines` 1103050 | Deadlines of 2 and 3 s. The last resort rolled back. One leaver was paused, and one was released in time but exited 4 s late, in a partition |
| B10 | Both of `longsteps` | [A deep shrink slows before its commit](bugs/a-deep-shrink-slows-before-its-commit.md) |
| D32 | `zombie` 1100012, 1101012 | [The wait for the only copies of a save](bugs/a-minority-gave-up-the-save.md) |
| D14 | 4 rounds, as `store` 1100018 | No checkpoint while the store was full or failed |
| D38 | `sickjoin` 1101010, 1103016 | [A node too sick to join](bugs/a-node-too-sick-to-join-is-not-named.md) is never named |
| D24, D39, D49 | 24 rounds, as `noledger` 1100028 | [Exit codes](bugs/exit-codes-where-promises-collide.md), and [SIGTERM at a launch](bugs/a-signal-before-a-node-has-begun.md) |

`ending` 1103153 was the check's own mistake: it started two nodes under one name, and one was rightly refused.

**Not exercised:** as in the ninth check, and neither `heavy` nor the campaigns were played.

## The twelfth check

Made during the last fixes, independently of the work on the runtime. Every node was a process of its own, and every seed was new. **Versions after `7797e373` were not checked.**
The first version was a trial merge, which is not in the history: `0c62469d` with the fixes that were then pending.

| Version | Command, in `tests/faults` | Seeds | Rounds | No breach |
|---|---|---|--:|--:|
| The trial merge | `promise_check.py`: each usual scene | 1300000 to 1300048 | 49 | 38 |
| The trial merge | Three further scenes | 1301000 to 1301054 | 55 | 51 |
| The trial merge | All of those | 1302000 to 1302149 | 150 | 129 |
| The trial merge | `--scenes hundred`, of 112 nodes | 1303000 | 1 | 1 |
| `7797e373` | The usual and the further scenes | 1304000 to 1304109 | 110 | 95 |
| `7797e373` | `--scenes hundred` | 1305000 | 1 | 1 |

The further scenes kill nodes as soon as `checkpoint` returns, ask for both holders of a tile while their links come and go, and make checkpoints far more often than saves.
A second checker, written for this check, judged saves, digests and lines. Neither it nor those scenes are in the tree, or have had a second reading.

The 366 rounds had 7,037 node processes, 2,703 faults, 1,376,106 supersteps, and 1,857 rollbacks and resumes.
The machine's load was 45 to 230 on 32 cores, so **no stall here is a clean measurement.**

**345 jobs finished, and none with a wrong answer.** The second checker ran 301 of them again in one process, and every digest and line agreed. None of 242 exports and 1,062 snapshots was found wrong.
6 jobs were cancelled on purpose, and 15 stopped in doubt, each with a wrong node or a faulty program. No loss of a single node went back past a save, and no fall back to the disk went past a checkpoint.
In 127 trials, a kill right after a checkpoint of a job at rest never took the job back behind it.

| Id | Rounds | What the record shows |
|---|---|---|
| D31, D38 | `twosick` 1304018 | **New.** Kernels hung on two nodes, others were lost, and the job stood for 135 s, until that was cured. Tried alone, with two of four hung, a third killed and five more granted, it stood for all of 80 s in 2 runs of 3, and in none of 3 without the kill. It seems that calls which once were long on most nodes count so from then on |
| B8 | `firewall` 1300009 | **New.** A node that was cut off while it joined exited 120.02 s after SIGTERM, in 4 runs of 4. It gave up with a second to spare, and spent that on a message that it could not send |
| B16 | 119 rollbacks | [A save was older than a checkpoint](bugs/an-old-save-beat-a-newer-checkpoint.md) that was made near a resize or a fault. Only the second checker counts it |
| B16 | 16 rounds, as `hidden` 1300013 | Both holders of a tile were [hidden for longer than the wait](bugs/a-majority-gave-up-the-save.md). Only the second checker counts it. In 1301022 they were back 2 s before the ledger was, but the wait had ended |
| B3, D10 | `hosts` 1302118 | A save was begun [on one host](bugs/both-copies-in-one-place.md), and reported just after a grow to three. That host died 50 ms later |
| B14 | 10 of `wrong` and `wronger`; `sickstops` 1304056 | The job stopped: in doubt, and for a crash with no other node at work |
| B8 | `store` 1304073 | The store hung for all and the coordinator died, so [two leavers stayed](bugs/leavers-stay-if-the-save-cannot-be-written.md) for 147 s |
| B7 | `stuck` 1302133, `deadlines` 1304080 | The last resort rolled back: for a kernel that hung everywhere, and for a deadline of 1 s |
| B10 | 6 of `longsteps`; 3 of `churn` and `calm` | [A deep shrink slows before its commit](bugs/a-deep-shrink-slows-before-its-commit.md). On slow links, [stalls](bugs/a-grow-on-full-links-stalls.md) of up to 2.3 s |
| D32 | 3 of `zombie`, as 1300012 | [The wait for the only copies of a save](bugs/a-minority-gave-up-the-save.md) |
| D14 | 4 rounds, as `store` 1302125 | No checkpoint while the store was full, slow or hung |
| D38 | 4 of `sickjoin`, as 1300016 | [A node too sick to join](bugs/a-node-too-sick-to-join-is-not-named.md) is never named |
| D24, D39, D49 | 12 rounds, as `noledger` 1300028 | [Exit codes](bugs/exit-codes-where-promises-collide.md) |

Five rounds of the further scenes were the check's own mistake: it waited for nodes to leave whose `release` had been refused, since they were counted as lost.

**Not exercised:** as in the ninth check, and neither `heavy` nor the campaigns were played, so D12, D25 and wrong clocks were not judged.

## The thirteenth check

Made as the rule of releases and the catalog came in, independently of that work. **After `f30b96e5` there were only five more rounds,** on `94a5bb83` with seeds from 1404000. None had a breach.

**The judges were blind to a deadline that took a second copy.** They asked `layout` which step was saved, and the job had stopped naming one. They now go by the last `saved` event, and hold each release to D62.
The new scene `aftermath` kills a survivor as leavers go beside a slow store. On `7a1920bd` its seed 1400002 falls from save 21 to step 0, and both judges now name the release. `days` plays a long job's faults on three racks, with real and skewed costs.

| Version | Scenes of `promise_check.py` | Seeds from | Rounds | No breach |
|---|---|--:|--:|--:|
| `c31bc26c`, the rule | `aftermath`, `days`, `deadlines` | 1400000 | 19 | 14 |
| `5f63b853`, the catalog | Most | 1400005 | 50 | 38 |
| `1507be98` | `aftermath` | 1400000 | 21 | 18 |
| `955b5e4f` | `aftermath`, `days`, the programs; `hundred` | 1400025; 1401000 | 11 | 10 |
| `f30b96e5` | 31 kinds; `hundred` | 1402000; 1403000 | 34 | 26 |

The 135 rounds had 851 faults, 2,117 `released` events and 629 rollbacks and resumes. **125 jobs finished, and none with a wrong answer. No single loss went back past a save.** Both jobs of 112 nodes had no breach.

| Id | Rounds | What the record shows |
|---|---|---|
| D62 | `aftermath` 1400005, 1400025 | **New, and mended in `9330caff`.** After a rollback onto one node, overdue leavers exited by themselves with the second copies of a save that was not on disk. Only their exit code gave it away, so the judge now looks at such exits too |
| B8 | `aftermath` 1400005 | **New, and mended in `365d4185`.** A save that was ordered on one node waited for a slow checkpoint. Six nodes made no save for 119 s, and leavers stayed 127 s |
| B14 | `aftermath` 1400011 | **New, and mended in `14ab5af6`.** The guard of variables stopped Kestrel with `--pace` as impure |
| B7 | 7 of `aftermath` and `deadlines` | The last resort rolled back for a notice of 5 to 15 s. The promises now state that, and `checker/` allows it at the end of the job's own notice |
| D31, D35, D38 | `zombie` 1402011, `lone` 1402027, `twosick` 1402016 | [The wait for silent holders](bugs/a-minority-gave-up-the-save.md); saves 8 s apart while etcd was paused; a fenced node with a hung mount, neither named nor gone after 135 s. `7a1920bd` breaks each with the same seed |
| B8, B10, B14, D14, D24, D49 | Most of the rest | As in the twelfth check: a full disk, stalls of up to 3.5 s on thin links, stops for wrong or crashing nodes, and exit codes. One node with no memory aborted as it set up libcurl |
| B2 | `sicksmall` 1400031 | A hung mount held a `saved` event back for 23 s, and `layout` did not show that save meanwhile |

Two rounds were given up by the new scenes' own mistake. Four kinds of false alarm in the judges were mended, and the counts are those of the mended ones.

**Not exercised:** `heavy`, Slurm, strangers, wrong clocks and NFS. All ran on three cores of a machine whose load was mostly 50 to 150, so no stall is a clean measurement.
The strict judge still allows [a rollback to a save that is older than a checkpoint](bugs/an-old-save-beat-a-newer-checkpoint.md).

## The fourteenth check

Made as the reconciler, stored frames, skewing and the sharing of paths came in, independently of that work. Three scenes are new. In `writes` one fault meets a checkpoint on its way to a slow store.
In `neighbours` other users' TCP fills the links. In `trims` a node dies beside the release of another. `--program` puts Kestrel or `rtm` into any scene.

| Version | Scenes | Seeds from | Rounds | No breach |
|---|---|--:|--:|--:|
| `9addebfe`, the reconciler | 20 kinds | 1501000 | 24 | 19 |
| `1e9b7996`, frames | 27 kinds, seven rounds with `rtm` | 1502000 | 31 | 28 |
| A trial merge with skewing, the new pacing and drains that move the kept cut; `BELLOWS_SKEW=on` | 12 kinds, mostly with Kestrel | 1503000 | 13 | 7 |
| `54c24c1b` | `trims` | 1504000 | 1 | 1 |

The 69 rounds had 513 faults, 853 `released` events and 346 rollbacks and resumes. **63 jobs were held to a reference, and none had a wrong answer. One fault cost a save, once.**

| Id | Rounds | What the record shows |
|---|---|---|
| D10, B8 | `writes` 1501004 | **New, and mended for a tie in `68ce85c5`.** [The coordinator's rack, with half of the nodes, was cut off](bugs/an-even-split-was-a-duel.md). The job fell from save 2000 to checkpoint 1601, and two leavers stayed 127 and 144 s |
| D14 | `test_sickness.py`, on `1056094b` | **New, and mended in `54c24c1b`.** [Checkpoints stopped](bugs/an-extra-waited-for-keepers-that-had-dropped-the-cut.md) after one node's mount had hung |
| D36 | `trio` 1502024 | **New, and mended in `1056094b`.** [A member of the ledger could not start](bugs/a-replaced-ledger-member-could-not-come-back.md) on an old disk |
| B10, D46 | 6 of the trial merge | Gaps of 2.0 to 6.2 s between `step` events, and a `status` that took over 5 s. The cores were starved: one job, at over a second a superstep, did not finish within the rig's patience. In the two longest gaps a stretch was under way, and all its supersteps bear one time, so **no client or judge can tell a stretch from a stall** |
| B7, B14, D14, D31, D39 | 6 rounds | As before: a notice of 5 s, wrong nodes, a full disk, the wait for silent holders, and the exit code of a sick leaver |

**The rules for variables and files** were tried with 69 new programs in C++ and Fortran, through a handover, a suspension and a resume. All 42 correct ones gave the digest and lines of one process.
Of 27 faulty ones, 21 were stopped, and **six finished with a wrong answer.** Four asked for their position in a file and sought to it, and one used the size of a log that it added to. `b9677440` addresses both kinds, but these programs were not run again after it.
One kept a value on the heap, which [is a stated limit](../docs/variables.md).

**Not exercised:** `hundred`, `heavy`, Slurm, strangers, wrong clocks, NFS, coarse fields and programs in Python. All ran on four cores of a machine whose load was 50 to 160, so no stall is a clean measurement.

## The fifteenth check

Made as [fetching restores](a-crash-in-a-reclaim.md), [waves that are planned again](regrowing.md), [the list of holders](holders.md), one executor and particles came in, independently of that work.
`scenes/fetches.py` is new, and has had no second reading. Its programs have frames, particles and coarse fields, and two are in Python.

| Version | Scenes | Seeds from | Rounds | No breach |
|---|---|--:|--:|--:|
| `5d403a16` | The five new ones, and 17 others | 1600000 | 221 | 175 |
| `ed53e0bf` | The five new ones | 1606000 | 40 | 28 |

The 261 rounds had 1,414 faults, 4,950 `released` events, 1,254 rollbacks and resumes, and 554 waves that were aborted for more nodes. Clients saw 206 recoveries fetch from leavers, and a second fault met 43 of those.
**260 jobs were held to a reference, and none had a wrong answer. No loss of a single node went back past a save.** Both jobs of 112 nodes had no breach.

| Id | Rounds | What the record shows |
|---|---|---|
| D32 | `lone` 1603049 | **New. After one node was paused, the job stood for 60 s more.** It had gone back to the step that it stood at, which holds it for the repair, and a checkpoint had fallen due. Tried alone on both versions, it stood in 6 trials of 6, and in none of 8 without checkpoints |
| D24 | `days` 1603020 | **New.** Beside a slow store, a leaver that had held no copy for 108 s was never released. It exited with 1 at its deadline. By the code, it was still writing its part of a checkpoint |
| D62 | 3, as `fetches` 1602082 | A leaver was reported released together with a loss that left one copy. The save was kept. `a65cb239` addresses that, and it did not come again in 31 such rounds |
| B16, B3 | 4 of `lastcopies`, 2 of `hosts` | One holder died, and the other was [silent for longer than the wait](bugs/a-majority-gave-up-the-save.md); or the host that died had every working node |
| B7, D22, D24, D49 | 10, as `fetches` 1602026 and 1602047 | Notices of 20 s or less were missed after a fault, by the last resort or by leavers that went unaided. In several the recovery chose to drain again, and the drain took too long |
| B10 | 27, as `tightfetches` 1602055 | Stalls of up to 12 s, the longest with particles and little memory. Such a job stalled for 3 s at a save with no resize at all. `regrows` 1602093 stood for 7 s just after a shrink from 16 nodes to 3, on links of 8 Mbit/s |
| D39, D45, D49 | 5 | Exit codes, as before, and two warnings that no fault explains |

Nine rounds were the new scenes' own mistake. Eight had a reference with another tiling, and agree with the right one. One waited for a save in a job of one tile.
`checker/` judged the records too. It also reports three rounds with a sick node that was not named, five with a node lost as soon as a firewall refused it, and two each with overdue saves and with a save on one host. Not all of those were read.

**Not exercised:** `heavy`, Slurm, strangers, old ledgers, wrong nodes, wrong clocks and NFS. Some twenty jobs shared eight cores, at a load of 100 to 280, so no stall or missed notice is a clean measurement.

## The sixteenth check

The last check could not tell most of its flags from a starved machine. This one ran one to six jobs on seven cores, noted each second how busy those were, and read every flag of both judges.
Two scenes are new. In `outruns` a checkpoint is far ahead of the save. `stretches` plays a long job's faults on a Kestrel of 512 MiB, which skewed about a tenth of its supersteps by itself.

| Version | Scenes | Seeds from | Rounds | No breach |
|---|---|--:|--:|--:|
| Five, from `63e18ef5` to `a96c01bb` | Those of long jobs and of fetches, and 23 others | 1700000 | 103 | 88 |
| `d6fbf0f3`, after the last fix | 18 kinds | 1710000 | 30 | 28 |

The 133 rounds had 625 faults, 2,532 `released` events and 586 rollbacks and resumes. Both passes had frames, coarse fields, particles, Python and skewed costs.
**127 jobs were held to a reference, and none had a wrong answer. No single fault went back past a save.** The four jobs of 112 nodes had no breach.

The first pass shared its cores with builds and other tests, and often filled them. In the second they were 39% busy, and a probe's 20 ms of work took 8% longer than alone. **That pass had no stall and no late leaver.**

| Id | Rounds | What the record shows |
|---|---|---|
| HANG | `outruns` 1701001, 1701005 | **New, and mended in `1de4675d`.** After one loss in a drain the job read a crawling checkpoint for 150 s, and did not turn to the save in memory |
| B16, D14, HANG | `lastcopies` 1712010, `hidden` 1705010, `zombie` 1705007 | Both holders of a tile, or most nodes, were out of reach. [The job waited](bugs/a-majority-gave-up-the-save.md), and in the first two it then gave up the save |
| B10 | `regrows` 1702003 | With skewing forced, on links of 16 Mbit/s, no superstep ended for up to 4.2 s beside a resize. With skewing off, the same seed had no such gap |
| B10 | `longsteps` 1707013, `outruns` 1701002 | [A deep shrink slows before its commit](bugs/a-deep-shrink-slows-before-its-commit.md). Against the slower size the stalls were 1.4 s at most |
| B10, HANG | `neighbours` 1702005, `regrows` 1704011 | Stalls of up to 4.7 s, and a grow that did not end, on cores that were 95% busy. Played again with fewer jobs beside them, neither had a breach. That suggests starvation, and does not prove it |
| B7 | `aftermath` 1700015, `tightfetches` 1704002 | The last resort rolled back, for notices of 5 and 15 s. The save was kept |
| D49 | `small` 1705009, `stops` 1705002 | [SIGTERM 23 ms after a node's start](bugs/a-signal-before-a-node-has-begun.md); and two `released` events that a paused coordinator logged 7 s after their nodes had gone |

Three rounds were the scenes' own mistake. `writes` 1702001 waited for a rollback after it had struck a newcomer, and `heavy` 1706000 had a reference with another tiling, and agrees with the right one. Both scenes are mended.
`outruns` 1712006 struck a leaver that had already gone, and the scene can still do that.

`checker/` flagged eleven more rounds. In four, a leaver went at a short deadline and left the save to the disk: it does not heed `--release-within` there, or allows less than the job's own margin. In three, a node was lost as soon as a firewall refused it.
Two had the exits that their scenes provoke. One had a recovery of 3.1 s on full cores, and one a stall of 2.2 s on links of 4 Mbit/s.

**The rules for variables and files** were tried with 81 new programs in C++ and Fortran, through a handover, a crash of the coordinator, a suspension and a resume. On `d6fbf0f3` all 36 correct ones gave the digest, lines and files of one process.
Of 45 faulty ones, 44 were stopped, and **one finished with a wrong answer:** [a thread-local flag that one kernel sets for another](bugs/a-latch-that-matters-only-elsewhere.md).
The first versions of the fixes had let five more through: two latches whose branch opened a file, a vector that a kernel filled for the loop, and two loops that read on in a pipe. An exit handler had also removed a correct program's log.

**The 206 reproductions of earlier bugs** were run on `d6fbf0f3`, one of them on NFS under QEMU. Two still show: [a slow regrow](bugs/a-regrow-with-a-crash-is-slow.md), with a wait of 189 s, and [a grow on full links](bugs/a-grow-on-full-links-stalls.md), with a stall of 3.0 s.
Each expected failure in `tests/known` at `e834612a` still failed, but for the one round on thin links, whose bug a script also shows.

**Every line that the tests had lost** between `7a1920bd` and `63e18ef5` was read. Three checks had gone with no decision, and are back. Three more were eased, and the system fails them as they were:

| Check | Change |
|---|---|
| `Arrears`, in `tests/scripted/output_test.cpp` | It waits up to 1.5 s longer. Without that, one seed has saved 16 supersteps where 17 are asked for |
| The time of a reduction, in `tests/scale` | The mean and the middle take the place of the median, which is 6% over the limit at 216 nodes |
| The estimate for one leaver, with skewed costs | It is now [expected to fail](bugs/sizing-does-not-know-of-costly-tiles.md) |

**Not exercised by these rounds:** Slurm, strangers, wrong nodes, wrong clocks and most kinds of sickness.

## The check after the last fixes to the protocol

It ran on `dae06b7f`, beside a full CI, at a load of about 200 on 32 cores. So it says little about time. Later commits changed which commands `amend` repeats, and which newcomers an aborted drain keeps.

**42 rounds** of 14 scenes, from seed 2500000, had three racks, Slurm, strangers, wrong nodes and six jobs of 112 nodes. None had a wrong answer or a lost save, and 37 had no breach.

| Id | Rounds | What the record shows |
|---|---|---|
| B14 | All three of `wrong` | As before: the job stops when its results are in doubt |
| D14 | `strangers` 2500021 | No checkpoint for 133 s: five of the first nodes died within 4 s, and the job waited 120 s for them |
| D10 | `hosts` 2500017 | **New, and not traced.** The last working node of one host was released while newcomers on that host were being seeded. The next save had both copies of a tile on the other host, until the grow 1 s later. It was seen once, and has no test |

**An independent tester's own checker** judged 65 jobs on `c8634ebc`, two of them of 120 and 130 nodes: 32,476 requests and 863 rollbacks. The 61 that finished had the right digest.
It held 108 promises, many only in part, broke 15 and did not run 5. The six bugs that repeated have pages. These were seen once, and are not traced:

- With both copies of a frame damaged, the job failed instead of going back to its checkpoint.
- With every copy of a tile damaged or lost, it tried checkpoints for 45 to 100 s, and leavers were late.
- A resume waited 140 s for one node that refused connections.
- A swap of all nodes stalled for 2.9 s on crowded cores, and a release that was estimated at 4.6 s took 17.6 s.

**The reproductions of earlier bugs.** Of 296 that were run, 292 showed their bug gone and none showed it. The 78 on saves, deadlines and timing ran on `95debe71`, and the rest on `dae06b7f`.
Four could not set their scene: one needs a build of an old commit, one an SFTP server, one exports a job whose edited settings are now refused, and one timed out. The seven that time supersteps need idle cores, and were not run.

**`tests/known`,** three at a time: 15 passed, 25 failed as expected, and two that may go either way passed, among them the job of 1,000 nodes. Two refused to run on busy cores.
One that used to pass failed: [cut-off leavers](bugs/a-leaver-that-is-cut-off-stays.md) now stay until their save is on disk. It keeps its limits, and is expected to fail.

## Members, files and the hardest resizes

Made from the documents alone. `tests/programs/witness.cpp` and `scenes/witnesses.py` are new, and have had no second reading. The program has members, a loop that branches on reductions, and logs and replaced files from both tiles and loop.
Its files are held byte for byte to a run alone. A reader also looks four times a second: each log must be a beginning of the final one, and no version may be partial or older than the last.

### Gaps in the list

All 36 promises have a row in `CHECKS.md`. The tests of 23, 26, 31, 35 and 36 were read, and assert what their rows say. No bug was planted to try them.

| Promise | What no test held |
|---|---|
| All | **The rig gives every job `--unchecked` variables, which turns open orders off.** So no campaign or scene had run the time loop on every node. We saw it only because the loop's prints were in one node's log. The new scenes leave the variables out, unless nodes must sicken |
| 23 | What a reader sees while real nodes fail. `test_door.py` compares the files when the job has stopped |
| 26 | The ten minutes for which a retry gets the same nodes. They are still untested |
| 31 | A core that is too small, and a limit beside a fault. Both held in `submittedwitness`. No test times the 1.5 s of `top` |
| 36 | Any fault of real processes but one crash |

The documents also leave three things unsaid. Promise 4 does not say that the job rolls back for a leaver only at its *last* deadline, and not at an earlier `--within`.
The limits give the wait for silent holders as the work since the last checkpoint, but a side with no more than half of the nodes waits the full 120 s. And no page says how many open files a small job's node needs: limits of 96 or 128 were at times too few for about nine.

### The runs

| Version | Seeds from | Rounds | Faults | Rollbacks and resumes | Held to a reference | No breach |
|---|--:|--:|--:|--:|--:|--:|
| `f892834e` | 4100000 | 126 | 520 | 506 | 124 | 73 |
| `30ce291a` with [the relief of a slow survivor](a-survivor-falls-behind.md), which was then left out | 4200000 | 24 | 95 | 91 | 24 | 6 |
| `91cf2938`, before the two fixes for [2,400 nodes](a-thousand-joins.md#2400-processes-on-48-machines) | 4300000, and two earlier ones | 36 | 181 | 167 | 36 | 20 |

**No digest, line or file was wrong, and no single fault went back past a save.** One round differed because its scene had not given `submit` the reference's tiling. One more was cut off by our own time limit, and is not counted.
Each pass had a job of 112 nodes, of which 100 joined at once, and which lost a rack and its coordinator. Each also had Slurm, racks, old ledgers, little memory and few open files, regrows with a crash, releases amid seeding, and probation.

- **The early cut.** In the three passes 22, 3 and 9 recoveries in a deep reclaim went on from a superstep beyond the last reported save. The first rounds had none, since their supersteps were too short.
- **Deep reclaims,** of 9 nodes in 12 with a notice of 25 s or more, mostly had a crash. None of 92 was late in the first pass, and none of 16 in the last, also where the survivors shared one core.
- **With one survivor's link four or eight times as slow,** 8 of 28 missed a notice of 25 to 29 s in the first pass, and the latest took 102 s. None of 8 did in the last, which is too few to show a gain.
- **Short supersteps** ran at a median of 280 to 1,540 a second in the last pass, and at up to 3,265. Every working node was seen to run the loop just before 49 of the 50 faults and resizes.

| Id | Rounds | What the record shows |
|---|---|---|
| D10 | `rackedwitness` 4301010, `hosts` 4100004 | **New.** [Copies stay off nodes that are on probation](bugs/copies-stay-off-nodes-on-probation.md) |
| D40 | `storewitness` 4201006 | **New.** [A full disk gets a healthy node blamed](bugs/a-full-disk-gets-a-writers-node-blamed.md) |
| None | `nodescriptors` 4102020 | **New.** [A copy that cannot be opened suspends the job](bugs/a-copy-that-cannot-be-opened-suspends-the-job.md). The judges have no rule against a needless suspension |
| D33, D40, D49 | `nodescriptors`, `testimony`, `lopsided` | Nodes were retired or lost that had no open files left, or whose link we had slowed. The scenes do not note those as faults |
| B8, B14, D14, D45 | `storewitness` | A full or slow disk held the job, its checkpoints and its leavers, and once stopped it, as the documents say |
| D14 | `sprints` 4107011, 4201000, 4301000 | Two nodes died together, and the rest waited 120 s for them |
| B10 | 64 rounds | Mostly the slower pace of a deep shrink. Against the slower size, `lopsided` stalled for up to 4.9 s in the first pass and 9.8 s in the second. With members the judge's usual superstep is too short, since the rounds of a sum are not paced: that explains the flags of the 112 nodes, and may explain five others, which were not traced |
| D46 | 4 of the second pass, and `rackedwitness` 4101013 | `status` took over 5 s at a load of up to 760. One `status` was ended by a SIGTERM from an unknown sender |
| D49 | `hosts` 4100004 | A node that had been lost was sent SIGTERM before it had joined again, and exited with 0 |

**The check's own mistakes.** Four rounds took an amendment's return to its checkpoint for files that went back, and one gave its nodes too little memory for any save.
`checker/` takes a recorded `--dry-run` for a request, so the scenes do not record theirs. It also flags leavers that go with a second copy 1 s before a short deadline, as the promises allow.

**Not exercised:** wrong nodes, wrong clocks, strangers, NFS, `heavy`, most sicknesses, and promise 35. The load was 50 to 190 on 32 cores in the first pass, and 20 to 440 in the last, so no stall is a clean measurement.

**After the last fix,** at `add2956d`, its author played eight of these scenes once each, from seed 4400000: `throng`, `rackedwitness`, `submittedwitness`, `sprints`, `testimony`, `tides`, `deep` and `ledgerwitness`. No digest, line or file was wrong, and six had no breach.
In `testimony` a node was retired that had no open files left, as above. `throng`, the job of 112 nodes, was flagged for three stalls of up to 3.7 s, with simulations on all cores beside it.
