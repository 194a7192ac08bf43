# A replay undid what `system()` had done by a wildcard

Found by an independent tester of the fixes.

**How it shows.** The loop writes a table, has a command finish it in place by a wildcard or a script, and then reads another command's output. After a release of the coordinator, one table is raw again, with no warning.

**Cause.** Before a command with a pipe, a replay writes its drafts to their files. It spares only those that a command which it left out has named (`Repeat::put_off` and `show_drafts`).

**Fix.** A replay [puts such files back](a-replayed-command-overwrote-its-results.md) as it ends.

**Test.** `test_a_replay_spares_what_system_has_finished_by_a_wildcard`, in `tests/e2e/test_output_habits.py`.
