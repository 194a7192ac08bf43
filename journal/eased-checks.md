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
