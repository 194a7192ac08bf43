# A replay cut a file back to its last command

Found by an independent tester of programs.

**How it showed.** An iteration began a file, ran one command with a pipe and one by `system()`, and went on adding to the file. A release of the coordinator lost the lines since those commands.

**Cause.** The replay wrote its short draft to the file for the first command. It never wrote the rest, since the second might have taken the file away.

**Fix.** A file that a replay has so written, and that is still there, always gets the whole draft.

**Test.** `test_a_replay_cuts_no_file_back_to_its_last_command`, in `tests/e2e/test_output_habits.py`.
