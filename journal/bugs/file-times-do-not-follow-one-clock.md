# File times do not follow one clock, so `amend` kept a stale model

Found by CI, after the same commit had passed a full run on a busier machine.

**How it showed.** `main()` writes a deck and calls `system("sort deck >mesh")`. After `amend` with another deck, the job went on with the old mesh, silently.
Two tests failed so. At a load of 30 one of them failed in four runs of six, and at a load of 100 it had passed: a busy machine leaves time between the deck and the command.

**Cause.** What a command has made is told by time: whatever changed after it began. [The first fix](amend-skipped-the-mesher.md) waited for the next tick of `CLOCK_REALTIME_COARSE`, in the belief that Linux stamps files by that clock.
Since 6.13 it stamps a file by the fine clock if somebody has read its time, and no later stamp on the machine is earlier than that one. The coarse clock can be more than a tick behind.
In a small C program, 471 of 500 such stamps still lay ahead of it after its next tick. So the deck counted as the command's own work, and was no source.

Looking for the same mistake gave two more:

- The command's end was read from the fine clock, so a file that `main()` wrote just after it could count as its work.
- Where a file system keeps whole seconds, as Lustre long has, a mesh is stamped *before* the command that made it. On ext4 with 128-byte inodes, 14 of the 56 tests of own files that should pass failed, most with a stale mesh.

**Fix.** One function, `next_file_time_ns`, waits until the coarse clock has passed the fine clock's present reading, rounded up to a whole second if the working folder has such times.
Every earlier change then has an earlier stamp, and every later one does not. It is called before and after each command of `create` and `amend`, and when an amendment begins. All 56 then passed on that file system.

**Cost.** Up to 16 ms for each command of `main()` that may change a file, or 2 s with whole seconds, at `create` and `amend` only.

**Not mended.** With whole seconds, `amend` can empty a log if `create` and the whole run fell within one second, and eight tests of the loop's files fail there. They were not all traced.

**Not tried.** A file server whose clock differs from the machine's by more than a command takes.

**Lesson.** A run of CI under load hides the races that need speed. Run the end-to-end tests on an idle machine too.

**Tests.** `FileTimes.TheNextOnePartsEarlierChangesFromLaterOnes`, and `test_amend_runs_the_mesher_where_times_are_whole_seconds` in `tests/e2e/test_own_files.py`.
