# Alone, a command that was spawned with a log was killed

**Found by** an independent tester of the rules for programs.

**How it showed.** The code after `run()` called `posix_spawn` with an opening for the child. The child died of `SIGSYS`.

**Cause.** A run alone leaves its filter behind, and the C library makes a child's openings with all signals blocked.

**Fix.** That filter traps only the first copy of the C library. So such a spawn is made by a second copy, from `dlmopen`. An interpreter that runs alone has no stand-ins, so this does not reach `os.posix_spawn`.

**Test.** `test_alone_a_command_after_run_may_have_a_log`, in `tests/e2e/test_watched_drafts.py`.
