# How long the tests take, and on what

Twice the tests outgrew 15 minutes on 32 cores, and twice the main cause was idle cores. The first time, they waited for one long
test. The second time, they were held for real jobs that mostly sleep. Now a real job runs for each core, and builds, the linter and the
simulator use what those leave. No test's limits, workload or seed changed.

## Tests that failed now and then

One run of CI had one failure in `e2e`, and its log was cut before the name. So `./run test` now ends with a line for each failure, with its cause.

**A wrong guess.** It had one skip fewer than a good run, so we suspected an expected failure. But each of the 14 failed as it should in 22 runs of 22: 10 as they were, 8 beside six busy loops for each core,
and 4 on a disk that stuttered. One test in `test_audits.py` did skip if the machine was busy, which could make up the count; it now aims again. Which test failed in that run is still unknown.
A later run of CI showed another candidate, which these trials had not reached: `test_lists_that_have_been_emptied...[resume]` met [a stale size of lists](bugs/a-checkpoint-notes-old-sizes-of-lists.md).

| Stress, on four cores | What it found |
|---|---|
| 16 workers, beside other jobs | Nothing of use. Supersteps took 25 times as long, and the failures that were read had only run out of time |
| A loop file system, frozen by `fsfreeze` for up to 0.6 s every second or so, under 9 workers and about 700 tests | [A lost line](bugs/the-watchdogs-last-line-was-lost.md). And since its directories had another order, three tests that took the first file named `*key*`, and hung |
| All of `faults`, once, with 6 workers | [Checkpoints that stopped](bugs/an-extra-waited-for-keepers-that-had-dropped-the-cut.md) |

A slow disk finds more than a slow processor, and costs no cores. [The one failure whose name was known](bugs/an-abort-named-the-loss-and-not-its-cause.md) also needed a slow ledger.

### One share of the processors for all the tests

Linux shares the processors between sessions. Each node of `bellows run` has its own. All the tests, the nodes that they started themselves and the compilers had one between them.
Now each worker of pytest has one, and so has each process that it starts. No limit or workload changed. These runs were side by side on 12 cores, with 8 to 24 workers each, so the load was alike but not equal.

| Suite | Failures from starvation, with one session | With a session each |
|---|---|---|
| `e2e` | 7: four backtraces took over 5 s, one job got no further, and two tests fell ever further behind their job's history | 0 |
| Its subset under ASan | 3 in the three most crowded rounds | 0 in four |
| Its subset under TSan | 2 in one round: a newcomer "cannot keep up", which was true | 0 in two |

A test now also counts a history's events without parsing them, which took nine tenths of that time.
The same runs found [a false report](bugs/a-kill-during-the-leak-check-failed-the-stage.md), [a flaw of the checker](bugs/the-checker-asked-for-a-save-before-its-sync.md),
and races in [`cancel`](bugs/cancel-lost-a-race-with-a-suspension.md) and in [a coordinator's retirement](bugs/a-crawling-coordinator-left-unnamed.md).

### A machine that stalls

Two runs of CI in a row each failed in one test of over 9,000. The second had asked that a grow from 3 to 5 nodes gained time. CI's host withholds cores for seconds, so we imitated that:
every 3 to 9 s, all processes of a run of the tests got SIGSTOP for 0.5 to 2 s. That brought back CI's failure in the first round. Other work kept the load average between 80 and 750 on 32 cores.

| Round | Mean load | Failures |
|---|--:|--:|
| `e2e`, 2,463 tests | 302 | 1 |
| `e2e` with stalls | 166 | 6 |
| 29 of its newest or most doubtful, ten times each | 169 | 1 |
| `e2e`, with those mended | 205 | 1 |
| `e2e` again, beside a job of 1,600 processes | 555 | 1 |
| `faults`, 401 tests | 140 | 0 |
| `faults` with stalls | 87 | 2 |
| `faults` again, 411 tests | 95 | 0 |
| The unit tests with a real clock, without and with stalls | 94, 68 | 0 |

Only two of the failures compared times. Three were the product's, and the others, as far as we know, were races of the tests.

| Test | Cause | Now |
|---|---|---|
| The report's story | Whether a grow gains is up to the machine | The card must equal what the test works out from the events. A made-up history checks both labels |
| The same | It clicked the first resize, which is aborted if two newcomers do not join together | It clicks the first that committed, and asks for that layout |
| Lists that do not fit | It took a rebalancing's commit for the release's | Its jobs do not balance |
| A node that is outvoted | [The verdict ignored the inquiry](bugs/an-inquirys-findings-were-not-used.md), in 3 runs of 60 | Mended |
| A request that waits for the ledger | [A coordinator that had just woken passed for gone](bugs/a-coordinator-that-had-just-woken-passed-for-gone.md) | Mended |
| The resume that ends a fault test | `run` looked once for a ledger, in a stall, and was refused a second one | After a refusal it looks again. To look twice beforehand only moved the window by 1.5 s |
| A snapshot of a volume | Any test's `unshare --mount` keeps every other test's mounts alive. So `umount` freed nothing, and the image was overwritten under a live file system | The second snapshot has an image of its own |
| Thin links | A standstill of 21 s, where 15 were allowed | They count bytes and supersteps |
| An allocation whose `srun` is held up | Its one look found no port of `srun`, at a load of over 1,000. We do not know why | It waits until they are listed |
| Frames through an amendment | A shot outlasted the 10 s that `suspend` waits | The amendment allows that |

Reading found four more, none of which had failed. The operator's test gave Slurm 2.5 s to start a job, and that comparison is now in `tests/known`. The tests of channels counted on a thread getting a core within a second, and one of beats
within half a second. A test of clients compared two layouts while the job was free to balance.

Two failures were left alone, since they need far more than CI does to a machine. `test_damaged_frames_do_not_defeat_a_suspension` checkpoints 2,000 frames, and its `suspend` ran out of its 240 s at a load of 166 with stalls.
`test_a_spare_with_a_dead_bulk_card_costs_no_rollback` saw no eviction in 300 s of stalls. That takes 36 s without them; we suppose that each pause wipes the evidence, but did not check it.

Every whole round of `e2e` found another failure, so more are likely to be left.

**Wrong guesses.** We expected the newest tests to fail most, and repeated those first. But all the failures in `e2e` were in older tests, so whole rounds found more. And three tests of SIGHUP failed in every round until we saw that `nohup` had started the rounds.

## The second time: 22 to 31 minutes

We measured each test's processor time at 7a1920bd, on five cores that other work shared.

| Work | Seconds of waiting for it, summed | Core-seconds |
|---|--:|--:|
| A release build from cold | | 2,600 |
| `e2e`, 811 tests | 5,160 | 1,330 |
| `faults`, 320 tests | 4,140 | 1,580 |
| Campaigns (from a sample of their seeds), scripts, scale and estimates, the model | | 860, 700, 730, 60 |
| Campaigns and scripts under ASan, which makes a seed 9.5 times as slow | | about 8,600, estimated |

Processes that detach are missing from the two counts for real jobs. Still, such a job keeps about a third of a core busy, and `e2e` gave
it four. So that stage could not take less than 11 minutes, on a machine that was nearly idle.

| Change | What it gains by itself |
|---|---|
| An `e2e` test for each core | By the sums above, 645 s become 160 s. With two tests for each core, all 811 still passed |
| Each stage starts once its build is ready. Simulations and the linter run as `SCHED_IDLE`, so a job that wakes gets a core at once | The simulator's six minutes pass beside the real jobs, and not before and after them |
| clang-tidy 22 for 19. It does not search system headers | 12.7 s become 4.6 s for one file, and 16.2 s become 6.5 s for another. The tree takes 800 core-seconds. Both found the same ten planted mistakes |
| TSan builds no simulator, and neither sanitizer builds 19 programs that it never runs | about 900 core-seconds, estimated from the release build's times |
| The 29 longest scripts start first | Not measured. The longest takes 47 s, and one of its kind took 3.6 times as long under ASan |

Two things still take turns. Suites of real jobs hold a lock, so that never more than one job runs for each core. And `faults` waits
for the last build, since linking writes gigabytes, and etcd waits for the same disk.

`./run test quick` leaves out the sanitizers, the fuzzers, the campaign of 10,000 seeds, what is labelled `slow`, and most real jobs.
With the build made beforehand, it took 187 s on 32 cores beside other work (955b5e4f), and 8 minutes on five.

The whole took 16 min 4 s from a fresh clone of cffbaecd, with `e2e` grown to 1,199 tests, so **the 15 minutes were missed**. The compiler's
cache held all of the release build, and about half of the others. `e2e` took 205 s and `faults` 134 s. The cores were full until the last
minute, for 24,400 core-seconds in all, so only less work can gain much more. The largest share is the simulator under ASan.

That run also took 100 GB of memory, since all campaigns ran at once under ASan, each with a worker for every core. They left the
longest estimate, of 195 core-seconds, so small a share that it took 894 s. Each campaign now has six workers; that run does not show what this gains.

| Tried, and not taken | Why |
|---|---|
| `-g0` | 1 to 3% off compiling four sample files. Most of the time is parsing: even `-O0` takes only 16% off a file of the protocol |
| A precompiled header of the standard library, fmt and protobuf | 3 to 23% off the same files |
| `-O1` for tests | 21 to 41% off three of them, but it would change the timing of the programs under test |
| ASan with stacks of two frames | 15% off a campaign, and reports that no longer say who freed the memory |
| ASan with a smaller quarantine | Nothing |

A wrong guess: we looked for needless waits in fixtures. Setting up and tearing down are 3.5% of `e2e`, and nothing in `faults`.

Running two fault tests for each core found one that had always failed now and then. In `test_a_short_notice_does_not_end_that_wait`, a
checkpoint races a drain. If the checkpoint wins, the leaver goes on time and the job goes back to the save. That was meant, but neither
the checker nor the promises knew of it.

## The first time: 20 minutes

We expected the compiler: there are four builds. But a release build from cold is 1,400 core-seconds, under a minute
on 32 cores. The log of one run showed that most cores were idle for most of it, waiting for one test.

| Stage | Took | Of which | Change |
|---|--:|---|---|
| unit | 183 s | 179 s for `scale`, whose five tests ran in a row | CTest sees each test by itself, and starts the costly ones first |
| asan, tsan | 241 s, 325 s | 150 s and 240 s for `scripted`, likewise | the same |
| e2e | 181 s | five tests of 30 to 70 s, which came late, or side by side on one worker | they are marked `long` and go first, and tests are dealt out one at a time |
| fuzz | 123 s | 97 s for the history's target, on one core | it runs beside `unit` and `e2e` at a low priority |
| lint | 85 s | clang-tidy | the same, and so do the sanitizers' builds |

The tests then grew, to 17 minutes. Two more waits were taken out: the fuzzers now run beside the linter and not before it, as one of
them keeps a single core for a minute and a half, and `asan` runs beside `tsan`.

`faults` then shared the machine with no other stage. Below 16 cores nothing overlaps, then or now.

### What we did not do

- **Precompiled headers.** One of the standard library and the messages took 21 to 32% off compiling one file
  of the protocol, and nothing in a third try, on a busy machine. That would be some 15 s a build. It would hide missing
  includes, and ccache and clang-tidy would need settings of their own.
- **Cutting the fuzzer's 50,000 inputs into batches.** Each would start from a smaller corpus, which tests less.

### What was run

All on a machine whose cores other work was using too, so the times are upper bounds.

| Where | Commit | What | Took |
|---|---|---|---|
| A bare Debian 12 root, 8 cores | `661f7ec`, before these changes | `./run demo` as root, with the installing and the build | 174 s |
| | | the same as another user, with a build of their own | 151 s |
| | | `./run test`: all passed, none skipped | 47 min |
| The same, anew | `c7b04a5` | both demos and `faults` passed. Lint failed for one line's format | |
| 2 cores | `db5bf6b` | `unit`, `e2e` and `faults`: all passed | 6, 9 and 11 min |
| 16 cores | `640938d` | every stage, with the overlap. Five simulated tests failed for a change to the protocol, and lint for one line | 18 min |
| 2 cores, with the builds made beforehand | `a4a642e` | `unit`, `e2e`, `asan`, `tsan` and `fuzz` passed. `faults` found [a real bug](crawling-links.md#a-coordinator-that-left-without-being-named), in one test of 263 | 16, 19, 22, 5, 1 and 15 min |
| The same, with that mended | `6c7405a`, `c9bf575` | `faults`, `e2e` and `lint` passed. In `unit` one simulated test failed, as it did on any number of cores until `3095f5c` | 14, 17, 22 and 16 min |
| 32 cores, with a warm compiler cache and a load of about 100 | `102ae02` | every stage, once. That test and one of `faults` failed | 15 min |

The tutorial was followed in that root too, but for its Slurm command, and gave what it says.
