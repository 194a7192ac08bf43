# A launch script emptied what a command had written

Found by an independent tester of programs.

**How it showed.** The script was `echo heading > series; exec model`, and the loop added to that file by `system()`. A newcomer emptied it.

**Cause.** Only files that the process itself had opened were [guarded](a-launch-script-clears-outputs-on-every-node.md).

**Fix.** So is each file that a command of the loop or a kernel, or its script, names and changes.

**Cost.** A `stat` for each word of such a command.

**Test.** `test_a_launch_script_spares_what_a_command_has_written`, in `tests/e2e/test_output_habits.py`.
