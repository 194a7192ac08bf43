# Auditing the checks

When a fault test fails, it is tempting to change the test. So an independent audit reads all such changes, and
counts how many runs each one lets through. The first audit found an exemption that hid 18% of runs. This still stands, and
is repeated after each set of changes.

**The problem.** While the protocol was being debugged, some failures were answered by changing a check.
Each change had a reason, and nobody had added them up. So an independent audit read them all.

**Counting, not arguing.** A reason in a comment does not say how much an exemption hides. A throwaway build
of the simulator printed a line whenever an exemption saved a run that the first version of the check would
have failed. It ran seeds 1 to 52,000 and the regression seeds, at `8d29c9c`. At that commit 11 of the
52,000 failed even so: 3 evictions, 3 deadlines, 2 stalls, 2 waits for progress and 1 needless exposure.

| Change to the simulator's checks | Runs it saved | Outcome |
|---|--:|---|
| A node may stay idle unless it would take a sixth off the superstep | 18% | a limit |
| A healthy newcomer may be evicted after a reset, or during a partition | 1.2% | a limit |
| Any stall, once a deadline is under a minute away (up to 15 s) | 1.0% | a limit |
| Any stall, once a drain has a receiver that crawled or was just paused (up to 22 s) | 0.1% | a limit; it no longer excuses a rollback |
| A release may take three times as long as all seeds, if that exceeds 120 s | 0.03% | a limit |
| The undisturbed superstep has its costliest tile last | 0.01% | a limit |
| A retried release may be granted again after the ledger went back | 0.01% | a limit |
| A working node may go after four resets; a verdict may wait for the ledger; owners need a majority too | 5 runs | limits |
| A save may be lost if the ledger went back and every member is dead | 0.02% | as strict: that is more than one loss |
| An evicted node's exit is not judged again | 0.1% | as strict: its eviction is |
| A margin of a fifth in a large job's partition | none | removed |
| A release may be forgotten after the ledger went back | none | removed |
| A checkpoint reported during a recovery, or in another era, does not count | none | removed |
| No bound on stalls for the other `--move-by` designs | none | as strict: they came later, and CI does not select them |

The exemptions for evictions and for a retried release have since been [closed](evictions.md), and are gone
from the checks. So are those for stalls, releases and idle nodes, but for [four narrow ones](stalls.md#what-the-checks-still-allow). What limits remain are in [promises.md](../docs/promises.md). The exemptions that were removed had answered
rarer failures on other commits, so a longer run may meet those again.

A later check, that `exposed` has a reason, was itself widened to deadlines that are set and fall due while
the ledger is away. That is still within the promise.

**The growth test** had been given fewer tiles and less state after it failed. With 27 tiles a node it still
fails. It has its 23 GB a node back, and the miss is stated.

**The model's** planted swap is now looked for with a loss, and by the safety properties alone. The correct
protocol is searched in the same bounds with progress, so nothing is lost.

**The real-process checks** let a recovery show a layout that no event named. The job now logs `restoring`,
so that exemption is gone. Two others stayed as limits at the time: too few holders just after a change of
coordinator, and a rollback after a working node's silence. The first is gone, and the second now needs an outage
of the ledger too.

**One planted bug was dropped** from `tests/sim/plant_bugs.py`: tile traffic from an earlier era is not fenced
off. The simulator did not catch it. It is [back](simulator.md#planted-bugs).

**Not checked.** Some changes to `tests/faults` were made before its first commit, and only their results
could be read. One was easier than first meant: `converge` ran on 8 Mbit/s links. It has its 2 back.

## The second audit

An independent audit read the changes to tests and benchmarks since `791bc48`. A throwaway build ran that
commit's checks of stalls, releases and idle nodes beside the new ones, at `fd72295`. On seeds 1 to 30,000 and the
regression seeds, the new checks passed no run that the old would have failed. They are still weaker than the
bare promises. The counts are of those 30,000.

| Change | Evidence | Outcome |
|---|---|---|
| One announced stall for a deadline | 55 runs, up to 24 s; 2 had the full 120 s | a limit |
| A late release, by the drain's clock | 6 runs, up to 182 s | a limit; narrower since `9bd80a3` |
| The clock allows for replay (`042697d`) | calm seed 91246 fails without it | weaker; since [removed](deadlines.md#no-allowance-for-replay) (`9bd80a3`) |
| A crawling newcomer may set the pace (`48b76d3`) | 6 runs, up to 26 s | a limit; since `a226b88`, only if the others cannot hold the tiles |
| An idle node that any tile would make the slowest (`a0cca70`) | 424 runs, where the old exemption saved 18% | a limit |
| A crawling receiver that already works may cost anything; a seed may wait for a saved tile (`042697d`); a superstep spares only 1 s | no run needs them | removed |
| Three false alarms mended: a stale swap (`00c76fb`), a delayed history (`b1c382b`), a choice of checkpoint judged twice (`000a405`) | the old forms pass too | as strict; the last now judges a changed choice again |
| A script of a young successor (`ea2b4ff`), and a skewed case of the estimate (`6e20f1a`), were dropped | both pass | restored |
| A script was dropped in which 4 of 7 die and the coordinator is cut off (`413655f`) | fails 8 of 8: it evicts both other survivors | weaker; since restored, and the system mended (`2911b19`) |
| The estimate is asked for 3.7 s into a superstep, not 3.8 (`dd9ab0f`) | 1 case of 40 is 31% low at 3.8 | restored, once the release was [fixed](estimates.md#two-tests-had-been-loosened) |
| The estimate's unit test takes a range, not 10% of a formula (`dd9ab0f`) | 3 cases are outside the 10% | held to 10% again, of a formula that is true of today's drains |
| A wave may put 5 shares on an uplink, not 4; 104 of 128 nodes save 5% of a superstep, not 10% (`a9b21a9`) | 5 shares, and 9.4% | weaker; since [restored](uplinks.md#beating-a-stop), by changing the planner |
| The tree is three deep only with 16 tiles a node (`17f3d10`) | deeper from 586 nodes, in a record with no tiles | restored; the test of its width, tightened to 8 children then, allows 9 from 586 nodes |
| The growth test saves every 4 supersteps (`8a1843a`) | its old workload; it passes with the new default too | as strict |
| The far side of an even partition counts as hit (`7f3c7e6`, `24c796b`) | read only | as strict: either side may win a tie |
| The largest scenarios have half the state and link rate (`3a5cbaf`) | the 7.5 s ratio and the tile count are kept | lighter on processors: 8 and 4 MiB a node |

The Slurm test has its backfill again, and a pause of the ledger now reaches etcd. Both are stricter. The longer
failure timeout for `stopping` and `storm` favours those designs. All nine planted bugs apply, and are caught.

## The third audit

An independent audit read the changes to `tests/`, `bench/` and `run` from `661f7ec` to `491a858`, and each later
edit of the scripts that were new in that span. No seed was dropped, no test disabled, and no benchmark's gate moved.

| Change | Evidence | Outcome |
|---|---|---|
| A simulated process may leave unasked if it was running, or started within 1 s, when a request named it (`282e1ca`) | read only | **wider,** to fit a new rule: a request is for whichever process has the name |
| A node of the tree may have 9 children, not 8, above 585 members (`c009f5f`) | three levels of 8 hold only 585 | **wider** by one. In return the test of depth has its old form back |
| The new scripts of the head start save every 100 supersteps, and grant 3.5 s into one, not 2.4 (`35f412e`) | with either old setting, 24 of 24 runs never reach a head start | **an easier workload,** changed along with the system. No script aims a fault at a head start amid saves |
| The new check that leavers keep their copies was corrected after seeds failed (`0124f34`, `50608b2`, `8aaa239`). It spares a demand that came after the exposure, and counts no dead member | read only | narrower than first written, where nobody could have waited. The older check of exposure is untouched |
| The history's fuzzer failed once readers held back every batch that nothing vouches for, and now expects that (`39d63b3`) | read only | it follows the design, and also checks a successor's first batch. **Weaker in one case:** if the last batch is a header, what readers showed before is no longer compared |
| `rest-50ms` runs 700 supersteps, not 200 (`29a75bc`) | the default now saves far less often there: the save trails by 167 supersteps, where it was 9 | as strict. But its cost of saves cannot be compared with the old figure |
| The face fuzzer computes a superstep, and the real faces follow the fuzzed one (`f98ae75`) | with its memory protected, the first face is still read | as strict |
| A test of the history asserted a flaw, and was rewritten (`d9f7f9b`) | its case is kept, with a writer that dies before it vouches; the other half is a new test | as strict |
| The simulator's follower outlasts a failed read (`1ca78e3`) | only under the new `--failing-disk` | as strict |
| A released node is no longer counted as a holder that a rollback could have used (`b4bc259`) | one loss is still owed a rollback from memory | as strict as the promise; the old form was unsound |
| The checks of campaigns judge every fault test (`1a989be`), and so know of three members of the ledger (`f590f97`) and of jobs on one host (`baef482`) | for a campaign's record nothing changes | stricter |
| No allowance for replay (`9bd80a3`); a crawler is excused less (`a226b88`); the estimate at 3.8 s; the bounds on waves; the dropped script | | stricter |

The auditor also changed checks in `tests/faults/checker/` after false alarms.
[They are listed](promise-check.md#the-fourth-check), and this audit does not vouch for them.

A second reading then did, and found that each old check had been wrong, but that six of the new ones let a real breach through.
They now need most of the ledger to be down and a `status` to have been asked; cap the clocks' lag; go by an event's first sighting
and by a leaver's exit; order a loss and a join as the history does; and let an unanswered `--any N` excuse only N nodes, for 120 s.
The 366 records of the last check were judged again, with the same breaches and no others.

## The fourth audit

An independent audit, which did not read the runtime, went through every change to `tests/` and `bench/scenarios/` since
`9af6f78`, declared or not. The same person first made good what the third audit had found, and closed four gaps in the checker.

### The five checks that had been weakened

| Check | Now | What the system did under it |
|---|---|---|
| Nobody leaves unasked | A request covers only the process that runs on that machine when it is granted or first answered. The second of slack is gone | 12 seeds in 20,000 failed: a process that started up to 0.5 s after the answer was released as it joined |
| A node of the tree has 8 children | The least width that three levels allow, at every size up to 2,400. Before, nothing bounded it above 700 | It passes |
| Faults in a doubling, amid saves | `doubling_test.cpp` saves after every superstep or every second one, grants 2.4 s into a superstep again, and keeps the bound of 4.4 s | It passes, with the head start and without |
| Leavers keep their copies while they can | Both exemptions are gone: for a late demand, and for a dead member | Seed 733453 failed: a leaver went on the strength of a verdict that then lapsed |
| The history's fuzzer | It compares what readers showed, also when the last batch is a header, and bounds what they hold back | One input failed: readers ignored a header that sealed off lines they went on showing |

The system was mended in all three places, and no check was touched for it.

**The tree's two old bounds cannot both hold.** Three levels of 8 children hold 1 + 8 + 64 + 512 = 585 members, and the test of depth asks
for three levels at 586. The old pair passed only because the two tests built different records. So no tree of that depth can be narrower than the test now demands.

### Four records that the checker passed

| The record | Why it passed | The rule now |
|---|---|---|
| No save is ever made | Every check held the job only to the saves that it had reported | A save may be overdue by 30 s and 10 calm supersteps at most |
| A spare dies, and the job rolls back | A node counted as working once any layout had been committed since it joined | It works only if such a layout gave it a tile or a copy, or no client saw that layout |
| A 9 s stall beside a paused spare | The same | The same |
| A leaver holds its machine for 260 s after a warning | A warning switched the check off | A warning excuses a short deadline, never the 120 s. A released node's process ends within 10 s |

**The last commit before this audit, `9af6f78`,** had had no independent reading. Two of its three changes are stricter. The third lifted the cap on the
clocks' lag, so that with a slow follower a kill could excuse a loss from seconds before it. The lag now only makes a loss count, and no longer excuses one.
None of the three had a test, and each now has.

### Changes made in this audit

| Change | Outcome |
|---|---|
| The tests of `--move-by` went with it. Their five seeds are kept | as strict; the check of stalls loses an exemption |
| `head_start_test.cpp` went with the head start | as strict, by `doubling_test.cpp`. Its bound of 3 s from commit to use was of that mechanism, and is gone |
| A test that a job finishes though its disk stays away asserted a flaw. Its successor wants a suspension, and then the exact answer | stricter |
| Under Slurm a killed core no longer ends the job, so that test was replaced by two | stricter |
| Jobs are shortened by `amend`, and no longer by editing their settings | as strict |
| Nodes of a simulated job may exit with an error after any full disk | sent back; now only for a halt that was decided during the fault, or six failure timeouts after |
| A simulated job may fail if its only member is sick | sent back, as it covered a node that was only slow, and the rest of the run; now only that member's crash, once |
| A new fault, the crawling link, changed what every seed draws | sent back; it is drawn only with `--sick-nodes`, and the old seeds keep their faults |
| A simulated node whose slowness keeps one kernel running for over 65 s counts as sick | **wider,** to fit a new rule: that cannot be told from a hang. A long kernel on a healthy node is still never excused |
| After one loss the save may come back from a checkpoint, if its holders have no room for it | **wider,** to fit a new rule, but never behind the save. In one case the check takes the job's own warning for the lack of room |
| On a disk that has been full, the older of two checkpoints may go before the next is written | **wider,** to fit a new rule; it is a failure on any other disk |
| A crawling coordinator need not be named `sick` if it is deposed first | a limit; the test is new, and its bound and seeds are unchanged |
| A gate on how soon newcomers are in use was 14 s for one draw, which came to 14.1 s. It is 15 s for each of four, and 13.5 s for their mean | **looser by 1 s** for that draw. It holds no promise, and the old design misses 14 s on one of the four |
| `step` and `saved` events may be missing from the history | **a new limit,** only after a fault of a disk, and only for the supersteps that a warning names |
| A script of balancing skews its load only after the first save; a script of a failing scratch disk also ends its round on `sick` | as strict: each had waited for something that was already over. Seeds and bounds are unchanged |
| With `--snapshots`, stalls are not judged after the job warns that its disk cannot keep up, and a spoilt copy excuses one rollback | **limits** of a new mix. No old seed takes snapshots |
| With `--short-steps`, a superstep's end is read from the history | as strict, and only in that new mix |
| Output after `amend` is said again, and the check of output learnt that | as strict in intent, but it read events by kind and failed every job with output; mended, with tests |
| Three scale tests failed when a new task, giving a tile's faces again, was charged as a copy of the whole tile. The simulator now charges a tenth | a change of the model and of no bound; faces are 6 to 9% of a tile there |
| The most work that default saves leave at risk went from 300 s to 180 s, and its script with it | stricter |
| ThreadSanitizer no longer runs the simulator and the scripts | as strict: they have one thread |

### The auditor's own changes

The auditor also [changed checks](promise-check.md#the-fifth-check) in `tests/faults/`, so that they know of sick nodes. A second auditor read
those changes up to `ee971c5`, and wrote four records that break a promise and still passed. Each now fails, and is a test.
270 real records with such faults were judged again by the tightened checks, and no verdict changed.

| Change | Outcome |
|---|---|
| A node that has met a sickness may be lost | **too loose:** it held for ever. Now only until 120 s after the cure |
| The history may have a gap that a warning names | **too loose:** any sickness excused it, even a hung kernel. Now only a full disk or a bad mount, though at any earlier time |
| Processes may crash under a poison tile | **too loose:** crashes after the `failed` event were not counted. Now they count towards the two |
| Naming a sick node may wait for a replay | **too loose:** a job that merely stood still earned the same time. Now only after a rollback or a restart |
| The job may fail under a poison; a node set aside counts as a loss; a long kernel is no stall | wider, to fit new rules. A healthy node that is set aside still excuses no fall back to a checkpoint |
| A save may come back by way of a checkpoint; a round that suspends for want of room is resumed | wider, to fit a new rule. No work may be lost, but the lack of room is the job's own word |
| A checkpoint may be late by as long as the quickest one took | wider, in a new check. That time is the job's own word, and is allowed on a fast store too |
| A reference may lack a digest | a limit: `reef` is judged by a checksum of every cell in its output. Nothing checks that another program's output has one |
| A leaver is bound from the answer to its request | stricter for requests. After a signal it binds later, by the time that a client takes to see the event |
| A save is not held against rollbacks after a fall back; output after `amend`; a resize ends when its job stops | as strict |
| Spares, leavers after a warning, and the clocks' lag | stricter |
| Half the rounds with sick nodes do not wipe a released node | a limit of those rounds. In return they show that its process ends by itself |
| The simulator charges a tenth of a tile's copy for its faces (`16c7218`) | a fair model, and no bound moved. Six faces are 1 to 2% of a full-size tile, but 16% of the smallest. Unlike a copy, the task takes no longer on a slowed machine |

### The list of known failures

`tests/sim/known-failures.txt` used to take only breaches of a promise of time. It now also lists seeds in which a healthy node is retired or a job rolls back
without need. That is **wider.** No listed seed gives a wrong answer or loses saved work, and each is shown in every run of the tests.

## The fifth audit

Every change to `tests/` from `c542c8d` to `9040c5d` was read by the author of [the sixth check](promise-check.md#the-sixth-check), who wrote none of the runtime. Most only add tests, checks or
seeds that once failed. These changed something that was there.

| Change | Outcome |
|---|---|
| A simulated node that is asked for after an exposure no longer counts as a leaver that could have waited (`bc794d4`, `3b5cae6`) | as strict: it was no leaver then |
| A kernel that has crashed or hung is not "a fault that is over" when stalls are excused (`c348d77`) | sent back, as it also covered a node that only seemed hung. Narrowed in `fce925b`, and still slightly **wider,** but only with `--sick-nodes` |
| The test of a flipped bit in memory that a save shares with its tile (`602b9bf`) | that sharing has gone, and the fault with it. Its successor flips a bit in a copy that later saves share, kills that node and wants the exact answer. As strict |
| A planted bug's pattern follows the code that it edits, twice | the same bugs |
| The simulator has two more pools of threads, and no call that only connects | follows the runtime; no bound moved |
| The tests of the default tiling, of `connect`, of the eavesdropper's relay, and two fixtures of the controller | follow the code; none holds a promise less strictly |
| A release while supersteps grow long must take 80 s, not 120 s; more files must be private; another input is edited | stricter |
| The script of grows in a row got another workload, because it passed without its fix (`015286b`) | stricter, on its commit's word that it now fails without the fix. Its limit is unchanged |
| The random programs of `medleys.py` always print, and start on nodes that can hold them | a new test's own mistakes; more lines are compared |
| A test of an estimate times the release from the request, and not from an earlier signal (`3095f5c`) | the test was wrong. The same story and the same 25% |
| Over 30 seeds left the list of known failures | stricter |
| The list of known failures took new kinds of entry (`9040c5d`) | **wider, and objected to:** see below |

**The list of known failures is no longer only about time.** Seeds 282360 and 581356 start again from step 0, when a full disk has left one checkpoint and that is damaged. That is lost work, though after two faults.
Seed 21106 lacks a snapshot. Seeds 18208 and 10747 are listed under the check of the answer. Today they stop with a crashed kernel and no node to spare for a second try, and give no wrong answer. But their entries
name only the check, so they would pass a wrong answer too.

The auditor's own [four changes](promise-check.md#two-passes-while-the-code-changed) were read by someone else. Three were as strict. The fourth excused any sick node that exited before it joined, and so would have
excused a missing `refused` event. It now covers only a node that cannot allocate, and that record is a test (`cf06851`). A last change, to the check of lost snapshots, is read below.

## The sixth audit

Every change to `tests/` from `9040c5d` to `22a8e53` was read independently of those changes and of the runtime.

| Change | Outcome |
|---|---|
| A leaver that has already gone no longer excuses a lost snapshot (`fdcff61`) | stricter: it only takes excuses away. Its new test fails under the old check. In the record of seed 220609 it finds nine breaches, and the old check none |
| The install test ignores `include/bellows/` when it looks for paths into the tree (`511ead7`) | as strict, but for one case. Four planted paths were each still caught, in trees at `/bellows` and `/home/a/bellows`. In a tree whose own path ends in `include/bellows` it is **wider,** and misses all four |
| A sick coordinator hands on its last save (`c7926a8`) | a new test; nothing else changed |

## A coordinator that stood down while the ledger was away

`test_random_faults[2-gauntlet]` failed once: a node exited with 1, and no `lost` event came within a second. The record showed a coordinator whose link the test had made crawl, while it had also killed the ledger.
The node logged `sick` and stopped, as it should. It cannot tell a dead ledger from its own link. It would have lingered for 8 s, which would have passed, but it had just been asked for, and that seems to have waived the linger. Its successor logged `lost` as soon as the ledger was back, 4 s later.

`exit_codes_are_true` asked for an event that nobody could write. It now waits for that event until two failure timeouts after the outage, but only for a coordinator that logged `sick` for a crawl in force, and that lingered or had been asked for. That is a new excuse, if a narrow one. The first draft had only the crawl and the outage, and a second reading found it too wide.
