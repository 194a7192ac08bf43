# Drafts that are watched, and not guessed at

**The problem.** [The door](the-door.md) looked at a draft only once it was closed, and guessed the rest from traces. Free room stood for "every write has worked", this process's descriptors for "nobody has it open", and "closed by now" for "handed in by the first run".
Independent testers made each guess fail, and every time the job finished with a file that was cut, dropped or doubled.

## Learning that a write has failed

| Option | Verdict |
|---|---|
| Ask for free room afterwards, as before | Blind to a quota, a read-only disk, and a disk that was full for a second. It stays only for a run alone with no fence |
| Stand-ins for `write` | The C library's streams call their own, and an interpreter that runs alone has none of ours |
| Drafts in memory | A replacement may be as large as the disks |
| Trap every `write` | Every wake-up of the runtime would pay, and a handler that has blocked the signal would die |
| **Move the descriptors of drafts and scratch into a range, and trap only that** | Chosen. The fence made each opening already |

The range begins at 8,192, or at half the hard limit, and the soft limit is raised to cover it when the first such file is opened. A descriptor whose number the program chooses, by `dup2` or `freopen`, gets a filter of its own on that thread.
The pass for these calls is in the upper half of the sixth argument, since `splice` and `copy_file_range` use the lower.

Failures are only counted, in a page that children share. To know which file had failed would need a table that a handler in any process can write. They all lie on one disk, so any draft or call that was under way fails, as a fault of the node.
A write that takes only a part counts too, and so does a draft that the program has made and something else has removed. After a draft has been read, `sync_file_range` asks whether the disk has refused any of its pages meanwhile.

## When a helper's draft is handed in

This answer proved wrong, and [another](drafts-count-once.md) has taken its place.

The plan was to record in the trail which drafts had been handed in. That is not enough. A rollback goes back to a save's trail, while the history keeps what came later, and drops the repeat's output of those supersteps. The repeat would have to know the history.

So timing was taken out of it. A draft is *shared* once a thread or child of the program has opened or closed it, or the call has forked while it was open. A shared draft waits until the loop has joined that thread, which every run does at the same place, or else for the iteration's end. At any superstep a helper's draft is then either untouched or shared, and in neither case handed in.
Only at `stop_after` is one taken early, and the trail records that for an amended job that goes on.

| Option | Verdict |
|---|---|
| Have the history drop records by the draft's number, and not by the superstep | Exact, but each resume, handover and comparison of a repeat's output would need it |
| Wait at each superstep for the helper | It may wait for the loop, and one that has not begun cannot be seen |
| Always wait for the end, even after a join | The first fix. A tester's loop raced its own thread for the work, so one run handed the draft in at once and the next at the end |
| Hold back later drafts of the same name, to keep their order | A path that is never written would hold up a whole log |

**The price.** Such a file appears later, lies on the scratch disk until then, and comes after the loop's own appends of that iteration. All shared appends of an iteration count towards one superstep's 24 MiB. And [one case was left to chance](bugs/a-draft-that-either-thread-may-write.md).

A lease cannot tell the program's child from any other fork, so for a shared draft a denied lease is checked against all processes. One that holds it gets 10 s to let go, since another kernel's child inherits it too.

## Scratch that two calls give one name

| Option | Verdict |
|---|---|
| A `TMPDIR` for each thread | `main()` may have worked out the path |
| Make the second call wait for the name | A program's own lock, or Python's, around part of the use would deadlock |
| Notice it, and repeat the kernels one at a time | A kernel that updates in place cannot be repeated without a rollback |
| **Lead the second call to a file of its own** | Chosen. Kernels' openings and questions are all trapped already |

## Wrong guesses

- That folders could be kept apart as files are. A tester's kernels each wrote a file of their own name in `$TMPDIR/work`, and `shutil.copy2` then missed it, since `listxattr`, `readlink` and helper threads are not led anywhere. Now only a file that two calls really share is led, and a folder merely stays while any call uses it.
- That a copy of the process has no descriptor in the range. In check mode it inherits the loop's, and ended as Fortran closed it.
- That `dup2` could always be trapped. Python's `subprocess` makes it in a child that has blocked all signals, which then died in silence where it used to be refused. A script that runs alone has no stand-in to prevent that, so there `dup2` passes, and its copy is not watched.
- That `CLOSE` could have a stand-in, as `OPEN` has. It kept the real one out of a static libgfortran.

Two traps were seen before they bit. A signal handler has no rights to the protection keys of tiles, so a `write` of cells would have failed. And the C library's `aio_write` uses a thread that blocks all signals, so on these files it is now done at once.

## Costs

Each call on a draft or scratch file is a signal: see the table in [the fence](fence.md#what-it-costs) for the order of that. Every other `write` and `close` now runs through the filter, where Linux used to skip it. Neither was timed. That `select` has no use for a plain file was [a wrong guess](bugs/select-failed-on-a-draft.md).
