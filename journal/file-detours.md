# Four detours around the rule for files

All that this page says of writes and commands has since given way to [the fence](fence.md).

## The problem

[Open files](open-files.md) left four gaps that were known only by argument. `tests/programs/steward.cpp` has a small program for each. Each ran 40 supersteps, was stopped at the 20th and resumed, and was compared with one process.

| Program | What happened |
|---|---|
| `main()` starts a script that removes the log, or `tee` | 12 to 16 of 40 lines were lost, in silence |
| After `run()` it renames, removes or rewrites its log | From 13 to all 40 lines were lost, or the heading came 8 times. `create` runs that code too |
| That takes 7 s | `bellows run` killed it after 5 s, and gave zero |
| A worker thread reads the next record, or `gzread` does | A wrong digest, in 3 runs of 3 each |
| The loop opens its log with `"w"` when it first has a line, every 15 steps. Or a thread opens it | The first half was lost |
| A kernel opens it, and takes over 20 s | The first line was lost |
| `gzseek` before each read, or NetCDF under another name | Stopped, though correct |

## The code after `run()`

| Option | Verdict |
|---|---|
| Exit inside `run()`, as Fortran and Python do | Simple and complete. But a logger whose destructor empties its buffer would lose lines that it keeps today |
| Unwind `main()`, and then exit | Runs destructors, which may be the very code that renames. `catch (...)` and `noexcept` get in the way |
| **Let it run everywhere, in earnest only on the job's last coordinator** | Chosen. `Epilogue` gives the others drafts in memory, and lets their appends through |

The last coordinator gives the others up to 5 s to exit before it first touches a file, since their buffers hold lines. A program that only returns pays nothing for that.

## Commands

A list of destroying words cannot see into a script, and lacked `tee`, `gzip`, `tar` and `sed -i`. It is now a list of twelve harmless programs, and anything else runs once.
That had been rejected, because a script may stage data on each machine. So a node repeats one if it misses what that made: what the command or its script names, or what `main()` went on to use and the command had changed.
If the job has since written to something else that it made, neither choice is safe, and the node is refused.

## A thread's position

| Option | Verdict |
|---|---|
| It lasts for one or two iterations | Stops a thread that loads a large table in the background, and only when the disk is slow |
| Stand-ins for `pthread_cond_wait` and its like | They would be on the runtime's own paths, and futures pass by them |
| **It ends if an iteration begins while the thread waits on a futex that is no mutex** | Chosen. It costs one read of `/proc` an iteration for each thread that holds a position |

A look that misses does no harm, as the next iteration looks again. The same end of a turn makes a thread's file a log.

## Late logs

A file that outlasts its iteration may be a log, or a dump that was never closed. Now JOB notes the iteration that opened it. Another process that opens it in a later one adds to it, and a rollback to the same one begins it again.
A process that begins the name twice has shown it to be a dump. Until then a dump can be added to in place of being replaced, which loses nothing.
That broke an older test, whose dump is a bare descriptor, so [those are left out](bugs/a-rare-log-looks-like-a-dump.md).

A kernel that has waited 20 s for another takes the file for a log, unless it is a repeat of that same call. If the first then writes over the second's lines, the job stops.

## Wrong guesses

- That spot checks cover a hidden position. They stopped the first zlib program, whose records all differed. With one short pulse in the series they saw nothing.
- That the code after `run()` was a matter of leavers. Most of its runs are `create`'s.
- That exit handlers could be let through, for the sake of profilers. An independent check's program removed its folder in one, and lost 15 of 24 lines. Now they may only make new files.
- That only files have positions. The same check read on in `popen("zcat ...")`, to a wrong digest. Such a stream is now followed by its buffer.

[The limits](../docs/limits.md#files) list what remains.
