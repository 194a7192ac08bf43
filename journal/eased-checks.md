# Checks that were eased, or are blind

A review of the history listed these. This is how each stands.

## Made stricter

| Check | Now |
|---|---|
| Neither judge saw racks, preemptible nodes or spares | [Both do](bugs/the-judges-did-not-see-racks.md) |
| `checker/` gave every leaver 120 s, whatever the job's `--release-within` | It holds a signal, and a `release` without `--within`, to the job's own notice |
| The scene `outruns` could strike a leaver that had gone, and then judged nothing | It always strikes the node that it has drawn. If that brings no rollback, it strikes one that stays, after the repair |
| The test of a sick machine under another name ended after one fault | A second test makes that machine fail twice |
| The seeds 12300241, 12200315 and 82000084 were delisted with no fix named | They are in `tests/sim/regressions-other-mixes.txt`. That they pass does not show that their bugs are gone |
| Eleven bugs were closed unmended, and lost their expected failures | Most are open again, each with one. [The list](bugs/README.md) has any that are still closed as limits |

Seed 1 of `outruns` twice had no rollback after 150 s. A leaver dies just as the store slows to 20 kB/s, and the job waits for a read of its checkpoint.
We called that a hang. Four later runs all went back to the save, and the two that we read did so after 30 and 65 s. By design a recovery reads for as long as the work between save and checkpoint would take, judged by the last superstep.
One slow superstep would explain the 150 s, but those runs' records are gone. Seed 6 broke B10 once, with stalls of up to 2.8 s on crowded cores.

## Put back

Neither is a promise to users.

| Check | Now |
|---|---|
| `Arrears` waited for its 17th saved superstep, in two places | Both waits are gone. Two cases of eight are [expected to miss that count](bugs/a-job-in-arrears-is-a-save-short.md), and keep their other checks |
| `Scale.NoCostOfASuperstep…` judged [reductions](neighbours.md) and barriers only by mean and middle | It judges their medians too, and passes. No change was aimed at that |

## Not put back

| Check | Why |
|---|---|
| A rollback at the end of the job's own notice is allowed | Bellows does that by design, and promise 4 says so. It is excused only if `release` had warned, and the save is on disk and kept |
| A crawling coordinator that stands down need not be `lost` until the ledger is back | Nothing can be decided without the ledger. It must be `lost` within two failure timeouts after that |
| A new save may be missing from `layout` for 5 or 10 s | [The old check was wrong](bugs/the-checker-asked-for-a-save-before-its-sync.md). What a loss may cost is still judged from the event |
| `asan` ignores two lines of LeakSanitizer's | [A kill writes them](bugs/a-kill-during-the-leak-check-failed-the-stage.md). That they failed the run in question cannot be proved, as its report is lost. Nor can the `e2e` test that failed another run be named |
| The simulator holds short deadlines only to 120 s, and has [other exemptions](../tests/faults/CHECKS.md#where-the-simulators-checks-stop) | Not tried |
| One case of the running estimate, and the seed 33178, became expected failures | Fixes for lost saves moved their timing. [The estimate](bugs/a-running-jobs-estimate-can-be-too-short.md) is an open bug |
| `test_an_amended_script_makes_its_deck_anew` went from two nodes to one | It met an open bug, which has an expected failure of its own. A second reader accepted that, until the bug is mended |
| Simulated tests may take 3,600 s before they count as hung, not 1,800 | They read no real clock, and get only idle cores. The limit had been doubled for all tests, which a second reader rejected |
| Five simulated tests fail when timing shifts, and some real ones [have failed now and then](test-suite.md) | Not traced any further |
| Tests of mended bugs in `tests/known`, and `tests/nfs`, are not in CI | They need minutes or idle cores, crowd a core with 40 processes, or have a second to spare. Run them by hand |
| No judge can tell a skewed batch from a stall | No event marks a batch. They count it as a stall, which errs on the strict side |
| Recent promise checks left out Slurm, strangers, wrong clocks and wrong nodes | The scenes exist. The next check must play them |

## The last changes, by a second reader

These are all the changes to existing tests and checkers after 88a805cb, up to c8634ebc. Their reader wrote none of them. None was eased, and the other commits only add tests.

| Commit | Check | Verdict |
|---|---|---|
| 2383232d | The time limits in `run` | Stricter. Real tests have 1,800 s again, as at 80b94e9f. Simulated ones keep 3,600, as above |
| 2383232d | `test_thousand.py` | Stricter. Too few copies, or a stall in the release, now fail the run. Only the grow's stall is expected. Its mark lets it pass too, as that stall is only sometimes over 2 s. Read, not run |
| 2383232d | `Reconciler.LeavesItsOwnResultAlone…` | Stricter. The scenes that 9df7a67f skipped now have one right result, as all others do |
| 3ca2be98 | `test_check_mode_leaves_the_same_bytes` | Stricter. It takes in the two idioms that were expected to fail, and compares their bytes. That left [an open bug](bugs/check-mode-repeats-the-loops-lines.md) with no expected failure of its own, so it has a new one |
| c09e7f24 | `test_a_core_that_is_preempted_as_its_nodes_start_is_replaced` | Stricter. The old case is unchanged, and a second signals the node first. Read, not run |
| de9b2596 | `tests/sim/known-failures.txt` | As strict. Its five new seeds are [fresh ones](fresh-seeds.md), which no test had to pass |

## After e699a4ad

A second reader found these less strict than at that commit, or could not tell, as with the simulator's two. They were put back by someone who had not eased them.

| Check | How it was eased | Now |
|---|---|---|
| The fault tests' wait for a job to settle | Any [probation](probation.md) excused everything, began the patience again, hid a `failed` event, and lasted as long as the job said | It excuses only that the node which the warning names is a spare. All else must be seen to hold within the usual 150 s. Those then count from the end that the node's own losses earn, and a later probation adds nothing. `tests/faults/test_patience.py` has ten cases, of which nine fail with the eased wait |
| `Steering.…SeededBesideADrain` | It no longer said that the drain commits first | [By design](streams-of-reclaims.md) a wave that is ready need not wait. The order was there so that a wave costs the leaver nothing, so that is now measured: against the same story with no wave, the drain commits and the leaver goes less than half a superstep later. They are at most 0.25 and 0.06 s later, of 0.8. The old order would have let both be late |
| `Steering.AWaveThatLoses…` | It allowed one abort, where it had allowed none | The counts show that the abort is the wave's own, and the drain is held to the same two times |
| The same two, in their old story | It was changed, as a lone newcomer now takes the leaver's place | Two tests play the old story. The drain is planned again once, or twice if the newcomer dies. The leaver goes no later than with no newcomer. **If the newcomer dies, the commit itself is 4 to 6 s later,** so "no abort" cannot be put back there |
| `Steering.ANewcomerDoesNotWait…` | It dropped "exactly one resize" | Exactly two, of which the second awaits the first: one plan in two rounds. A second after the join, the wave must be the only resize, which is new |
| The simulator's `DrainClock` | Pooling drains is as strict, since each request used to replace the drain with one for all leavers. But balancing beside a drain also earned the leavers time | Only drains count. That is stricter than at e699a4ad, where balancing counted once the leavers had no tiles |
| The simulator's `Process` | Not eased. But faces that came by a channel were hidden from watchers and from `garbles`, which no test depended on | They are treated as other messages are. Simulated programs write no files, so no kill meets their publishing there |
| Regression seed 88119 | It became an expected failure | **Not put back.** [The cause](bugs/a-drain-beside-faulty-newcomers-stalls.md) is traced |

## After f892834e

A second reader, who wrote none of these changes, read them all. Most were made so that a test's verdict does not depend on the machine's speed.

| Commit | Check | Verdict |
|---|---|---|
| b988ff54 | `test_thin_links.py` | **Eased, and put back.** It counts bytes and supersteps, but no longer bounded a standstill at 15 s and 6 s. The scripts `ThinLinks` now hold both scenes to 15 s and 2 s of simulated time. They take up to 13.9 s, of which 8.9 s are one superstep that ends only after the repair, and 0.8 s. With no results sent ahead, the second takes 4 s and fails |
| 7dd01119 | `Channels` | Stricter in asking for every face, but **eased** in that no healthy channel outlived its face timeout. `Channel.AHealthyOneOutlastsItsFaceTimeout` puts that back with ticks of its own. It fails if a tick sends no acknowledgement |
| 1ea1bbf4 | The dry run's forecast under Slurm | **Eased in CI.** Only `tests/known` now holds the next job's start to the clock. CI checks the forecast's sum, the deadlines and the order of events |
| d7fe4f1e | `test_clients.py`, `hoard` in `test_failing_saves.py` | The same assertions on **a narrower workload**, with balancing off. `hoard` has balancing again, and its test now waits for the drain's own commit |
| 3345c619 | `finish` in `test_frames.py` | **Eased, and put back** as the reader proposed: the check of iterations is waived only if the suspension has taken its 10 s |
| 852d039c | Seed 2483 | **Eased:** it passed, and is now expected to fail. [Its cause](bugs/a-deadline-starts-after-an-election.md) is an election among members, which the change did not touch |
| 852d039c | Seed 9230 | **Eased, and put back.** The check was wrong. It now accepts the release of a process that was asked for and has joined again, but still not of one that was started later, as in 1100820023. Another reader agreed |
| c2936df3 | Seed 800030305 | It became an expected failure, but the bug is old: at f892834e the same node is evicted at 47.5 s, and a later fault excuses it. Two other seeds became regressions |
| fad017ec, d7fe4f1e | The report's gain and zoom | Stricter. The card must match the history in size and sign, and the zoom must show the very layout |
| 97ef05c8 | The wait for a job to settle, `Steering`, `DrainClock` | Stricter than at f892834e, as the last section says |
| 1087146a, 993b5c29 | `test_after_run.py`, `check_docs.py` | Stricter |
| 7dd01119, b988ff54, 2b305b31 | `Presences`, `test_job_folder.py`, the ports of `srun` in `test_slurm.py` | As strict |

**A SEG-Y model with lines from zero.** The bug's first reproduction is refused now, since its header counts no traces. Given `--grid`, its own file loads to the right cube in a job of two nodes. The case "lines from zero" has the same line numbers, but a header that counts. Two new cases have one that does not: it loads with `--grid`, and is refused for that cause without.

**Newcomers that spare the ledger** (41a4e814). A round that does not read the ledger has no stamp, so it can neither knock nor claim, and the ledger is read at least every six failure timeouts or so.
The builds before and after played 22 scripted scenes with three seeds each: lost news, cuts, hung, dead and deposed coordinators, full disks, restarts and the job's end. Nobody waited for ever. The most that was lost is 1.8 s, under half a timeout, in finding a hung coordinator's successor.
A scene with a suspension on a full disk could not be staged in either build, and none was played on real processes.
Of fresh storms and rough seeds with `--last-copy`, from 7,700,000,000, none failed in 3,800 before the change, or in 3,600 after it.

## With format 6

Second readers went through the tests that these fixes changed. These are less strict than they were.

| Check | How |
|---|---|
| Two tests of SEG-Y models whose headers count no traces | They no longer demand `--grid`, so a model that has lost whole lines is read as a smaller one |
| `one-folder` in `test_watched_drafts.py` | It removes its file and folder by name. [With `remove_all()` it fails](bugs/emptying-a-shared-scratch-folder-stops-the-job.md) |
| Seeds 2483 and 5910006367 | They pass since the timing changed. Their bugs are open, and have lost these tests |
| The round on probation in `tests/known` | A script replaces it, which asks that the save survive, and not where its copies lie |
| `test_door.py` | It allows the staged versions that a checkpoint needs |

Nothing tests a log that is cut within one round of publishing, or an export beside pruning on a disk that has no locks.
