# Five ordinary habits of programs were misjudged

Found by independent testers of programs. The first four came with our own fixes.

| How it showed | Cause | Fix |
|---|---|---|
| After `chmod -R` or `cp -al`, `amend` made a random model anew, and the job went on in that | [A source counted as new](amend-skipped-the-mesher.md) by its inode's time, which shows a renaming too | JOB notes the path and hash of the files that a command names, of those beside them, and of those in the working folder |
| `create` failed if the code after `run()` needed a command's answer | [A rehearsal leaves commands out](an-extended-job-renamed-a-stump.md) | Its exit status then does not count |
| `WRITE; ENDFILE; BACKSPACE` stopped the job | [Any `BACKSPACE`](backspace-garbled-a-log.md) was taken to pass a record | Not so after `ENDFILE` |
| `system("touch heartbeat")` stopped the job at a phase's first dump | [Any command](the-loop-runs-ahead-of-its-kernels-files.md) might have taken the dump | A lone `touch`, `echo`, `date` or the like in `system()` cannot, unless it has a pattern or writes a new file |
| `numpy.memmap` in the loop stopped the job, which "lists" its folder | NumPy imports `mmap` at its first use | `run()` imports it |

A job that called `run()` off Python's main thread was given the same words, since the node's own calls were taken for that thread's. It is now refused, and told why.

**Cost.** If `main()` calls `system()`, `create` and `amend` read up to 1,000 files in each of those folders, the smallest first, and 256 MiB in all.

**Two wrong guesses,** which an independent tester of programs found. A source's name, size, time and first 16 KiB did not tell two models of one archive apart, and the job went on in the old one. And `echo dump_* >> index` or `echo END >> dump` does take a dump: both ran ahead of it, silently.

**What that left open.** A `chmod` of a source in any other folder, or beyond those 256 MiB, still counts as an edit. A rehearsal that dies of a signal, as by an uncaught C++ exception, still fails. Any other command ahead of a first dump still stops the job, since to guess wrongly would lose the dump.

**The end of it.** [The fence](../fence.md) refuses every command before `run()` has returned, and the code that is described here is gone. So there is nothing left to judge, and the code after `run()` is never rehearsed.

**Test.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`.
