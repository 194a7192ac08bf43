# A second node's launch script deleted the results

Found by an independent tester of programs.

| How it showed | Cause |
|---|---|
| With `model; rm -rf results; mv out results` on three nodes, no output was left | [The guard](a-launch-script-clears-outputs-on-every-node.md) ended in every script once the job had finished |
| With `rm -rf run; mkdir run; cd run`, a newcomer removed the others' working folder | Any script could remove an empty folder that any had made |

**Fix.** Each run of the script has a name, and the guard ends only for the run whose program has finished the job. The others must also spare the files that this one then makes. They are free only within a folder that no other run has made, as from `mktemp -d`, so that each can bring its local dumps back.

The runtime marks its working folder, already at `create`. If `mkdir` has made that, the nodes' scripts only seem to remove it.

**Wrong guess.** That the guard needed a new rule. [The first fix was a rewrite](a-launch-script-runs-many-times.md#a-rewrite-that-failed), and was undone.

**Cost.** A node that has not finished the job can neither move nor remove the program's files in a local scratch folder of a fixed name. It can copy them. If the scripts elect one of themselves to move the outputs, and that is not the finisher's, the outputs stay where they are.

**Still open.** A working folder that `cp -r` makes is still removed while it holds no output, because `cp -r` would put its copy inside a folder that had stayed. The script of a node that is launched only after the job's end can still remove a file that the finisher's script has written. A Python job's script is held back by the runtime instead: [its last commands are free](a-python-jobs-script-stayed-confined.md), but not its shell's own redirections, nor another Python.

**Tests.** `test_a_second_nodes_script_spares_the_results` and the three after it, in `tests/e2e/test_launch_scripts.py`.
`test_a_script_leaves_a_working_folder_that_was_copied` and `test_a_python_jobs_script_writes_its_summary` are expected to fail. The late node has no test.
