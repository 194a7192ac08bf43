# Five ordinary habits of programs were misjudged

Found by independent testers of programs. The first four came with our own fixes.

| How it showed | Cause | Fix |
|---|---|---|
| After `chmod -R` or `cp -al`, `amend` made a random model anew, and the job went on in that | [A source counted as new](amend-skipped-the-mesher.md) by its inode's time, which shows a renaming too | JOB notes the name, size, time and first 16 KiB of the files that a command names, of those beside them, and of those in the working folder |
| `create` failed if the code after `run()` needed a command's answer | [A rehearsal leaves commands out](an-extended-job-renamed-a-stump.md) | Its exit status then does not count |
| `WRITE; ENDFILE; BACKSPACE` stopped the job | [Any `BACKSPACE`](backspace-garbled-a-log.md) was taken to pass a record | Not so after `ENDFILE` |
| `system("touch heartbeat")` stopped the job at a phase's first dump | [Any command](the-loop-runs-ahead-of-its-kernels-files.md) might have taken the dump | A lone `touch`, `echo`, `date` or the like in `system()` cannot |
| `numpy.memmap` in the loop stopped the job, which "lists" its folder | NumPy imports `mmap` at its first use | `run()` imports it |

A job that called `run()` off Python's main thread was given the same words, since the node's own calls were taken for that thread's. It is now refused, and told why.

**Cost.** If `main()` calls `system()`, `create` and `amend` read the start of up to 1,000 files in each of those folders.

**What remains.** A `chmod` of a source in any other folder still counts as an edit. A rehearsal that dies of a signal, as by an uncaught C++ exception, still fails. Any other command ahead of a first dump still stops the job, since to guess wrongly would lose the dump.

**Tests.** The last four in `tests/e2e/test_own_files.py`. In `tests/e2e/test_output_habits.py`, `test_a_log_may_be_flushed_by_endfile_and_backspace` and `test_but_not_for_a_command_that_takes_no_file`.
