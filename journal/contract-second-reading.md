# A second reading of the three rules

**The problem.** [The fence](fence.md), [the freeze](the-freeze.md) and [the end of launch scripts](launching.md) took 294 tests with them. Each program of those tests was to be refused with no file changed, or held to its old result.
A second reader, a model that wrote none of the changes, checked that. It also read the changes to the tests that remain, and three changes to the protocol.

**The verdict.** The claim holds for jobs: no old program changed a file before it was stopped, but for those that `--unchecked` named. Four faults were found, and [are listed below](#what-was-found).
All runs are of the commit before 542d11ed, so they lack the protection keys.

## The old programs

The sources of e699a4ad's test programs were compiled again, unchanged, against the new library. Then e699a4ad's own tests were run, those that have since gone or changed in 24 files, with a hook on the start of a process.
At a test's first start of a program, the hook took its arguments, variables and files, and ended the test. It ran the program alone, then through `create`, and then on two nodes if `create` had let it pass.
Before and after each run it compared the test's whole folder: names, links, modes and contents. Endless runs were cut to 40 iterations. That gave 919 different starts, from 305 tests.

| Outcome | In a job | Alone |
|---|--:|--:|
| Refused at `create`, with no file changed | 672 | |
| Stopped as it ran, with no file changed | 183 | 715 |
| Stopped, having changed only what `--unchecked` named | 4 | |
| Stopped, having changed a file | 0 | 58 |
| Finished with the old release's digest and files | 56 | 80 |
| Finished otherwise | 3 | 1 |
| `bellows` itself aborted | 1 | |
| Hung in check mode, as it did before | | 1 |
| Not run, being a script or the like | | 64 |

- Of the 58, 53 are Python scripts that act before `import bellows`, which the manual allows for. Two had written snapshots. Three write in a `finally` around `run()`, which a script that runs alone still reaches after the freeze has refused it.
- Of the three jobs that finished otherwise, `rare-label` now gets its true corner, as intended, alone too. One has its snapshots in JOB, where the run alone had them in its folder. The third is the program that hangs in check mode, which left no result to compare with.
- **A wrong guess:** thirteen jobs seemed to have new digests. They had been compared with runs alone, on other tiles. Against the old release's jobs, only `rare-label` differs.

Every new test that the three pages' tables name exists. The ports were not run again, since those tests hold them.

**Not covered:** later starts within a test, such as the amended program; tests that mount a disk or act as another user; and four that start a copy of their program from another place, which the hook missed. Those four failed on a run alone that now exits with an error.

## The tests that remain

Nothing in `tests/scale` has changed, and no limit, timing or seed in `tests/faults` or `tests/sim`. Renamings and new tests are left out here.

| Change | As strict? |
|---|---|
| The rig names five variables with `--unchecked` | Yes. Without that, its sick nodes would get the job's environment, and be well |
| `Slips` draws `deep` in place of `corner` | Yes. That corner is now delivered. The new read is as persistent, begins at the same superstep, and must stop the job alike |
| `rare-write` of `Slips` goes to a field with no halo | Yes. It still needs the comparison at a save, which a protection key would now forestall. `rare-halo-write` and `test_slips.py` keep the field with a halo |
| `rate` of `Slips` is unchanged | It was broken: see below |
| `Kestrels` spoils a model by giving it one dimension, not two | Yes. Two are now valid |
| `test_lost_contact` gives each namespace a host id | Yes. They would otherwise count as one host |
| Five expected failures in `tests/scripted` and `tests/known` must now pass | Stricter. The snapshot's test loses each node in turn, and the racks' test has moved to `copies_test.cpp`, with two seeds |
| `NoWrongLineStaysIfAllNodesAreLost` leaves out superseded lines | It must now finish, with exactly one `superseded`. But it shows that a wrong line is marked, and not that it leaves the history |
| The simulator has a pool for publishing | Yes. It hangs and slows with the mount |
| `medley` and `lottery` give no edge rule that can never run | Yes. Such a rule had no effect, and is now refused |
| The expected failures for half a chunk, for events that nothing can store, and for a processor's error are gone | **No fix.** They became limits, all of which `docs/limits.md` had already. What holds is still tested for the last two |
| A wrapper's last line is not demanded once the tool has had SIGTERM | Weaker, as [its page](launching.md#what-became-of-the-tests) says |
| A copy's code after `run()` may write in the original's folder | Weaker, as that page says too |
| `beads.c` and `large_scratch.cpp` write no thread-local scratch | The habit is refused. They still test particles, and the size of a thread's variables |
| The other changes to end-to-end and unit tests | Yes, or their subject is gone. For the files that the three tables cover, the runs above stood in for a reading of each line |

## The limits and promises

No promise had been weakened in its words, though superseding has since given the first one an exception. Most new limits narrow an old one or give its reason. Two are what remains of a bug that was mended in the main: a stray write where there are no protection keys, and a restored backup on a disk with no extended attributes.
One took the place of something that had worked, and is the first find below.

## What was found

| Find | How it was shown |
|---|---|
| **A log that a shared library's constructor opens was lost in silence.** The fence went up after that constructor, so each later process emptied the file | A job was run to step 5, amended, and run to 8. With e699a4ad the log had eight lines. Now it was empty, and every command had succeeded |
| **An unreadable old segment stopped the history after the loss of all nodes.** [The comparison of a replay's output](bugs/a-wrong-line-outlived-its-replay.md) read the whole history before any write, and tried again without end | A folder took the first segment's place, and a node was started by hand. It computed 1,200 supersteps and logged none, and `suspend` had not returned after 12 s. With e699a4ad both worked |
| **`Slips` could not pass with `rate`.** It demanded a job in doubt, but the freeze now stops that program as at fault | That job was run by hand, and its `failed` event read |
| **`bellows` aborted with `libbellows.so` in `LD_PRELOAD`,** which e699a4ad's manual asked of other languages | Even `--version` died in protobuf. The changelog has the upgrade step, but no line named it |

The reader read the answers to these, and did not run them.

- A file that a constructor leaves open for writing is now refused. It has been opened once by then, so `"w"` has emptied it, and a change that a constructor finishes is still not seen. That stays [a limit](../docs/limits.md).
- After three failed readings of the history the job warns, and goes on without the comparison.
- `Slips` now demands the freeze's own words for `rate`, and "in doubt" for all else. That is as strict.
- The preloaded runtime is refused in one line.

Three smaller doubts about superseding come from reading alone.

- A history that is just one superstep beyond what an order remembers is compared neither by its globals nor by its output.
- If the coordinator dies after a save beyond the first difference, but before it has written `superseded`, its successor drops the replay's lines as repeats. That takes a wrong node, the loss of all, and one more crash.
- A program that emits the time has those lines twice in `events` after the loss of all nodes, which promise 1 did not allow for. It now states that exception.

The first two have since [been mended](bugs/a-wrong-line-outlived-its-replay.md), and so has [the constructor](bugs/a-librarys-constructor-runs-before-the-fence.md).

The other two changes, [reading back for leavers](bugs/a-save-counts-a-copy-whose-damage-is-unseen.md) and [a snapshot's second copies](bugs/snapshot-spoilt-after-a-later-save.md), were only read. No way was found in them to lose output, to double it, or to hang.

## New programs

A later reader, who had not written the door, wrote one reaction-diffusion program in each of the four languages from the manual. Each reads a deck, by `ifstream`, by `getline` into a mapping, by a unit with no `ACTION`, or by pandas.
Its loop keeps a log, its kernels append to one log and dump staged files, and its code after `run()` appends a summary.
Each job had its deck edited, grew from two nodes to five, lost its coordinator to a release, a worker and then a coordinator to a crash, was suspended and resumed, and lost all its nodes. The digests, the summaries and all files equalled those of a run alone: 542 or 543 files of 21 to 34 MB, and 128 in Python, whose run was shorter.

Compiling a kernel that writes files took 3.0 s with `gnu::flatten` and 3.2 s without, or 6.3 and 5.8 s with fmt's headers inlined. So a report that the attribute makes such kernels slow to compile could not be reproduced.
