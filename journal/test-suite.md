# How long the tests take, and on what

The tests took 20 minutes on 32 cores, and should take 15 without testing less. We had blamed the compiler, but most cores
sat idle while one long test ran. Starting the long tests first, and running the linter and fuzzers on the idle cores, was
enough. This still stands.

**The problem.** `./run test` took about 20 minutes on 32 cores, and should take 15, without testing less.

## Where the time went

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

`faults` shares the machine with no other stage, as before. Below 16 cores nothing overlaps, since no core is idle.

## What we did not do

- **Precompiled headers.** One of the standard library and the messages took 21 to 32% off compiling one file
  of the protocol, and nothing in a third try, on a busy machine. That would be some 15 s a build. It would hide missing
  includes, and ccache and clang-tidy would need settings of their own.
- **Cutting the fuzzer's 50,000 inputs into batches.** Each would start from a smaller corpus, which tests less.

## What has been run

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
