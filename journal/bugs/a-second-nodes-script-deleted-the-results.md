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

**What that left.** A working folder that `cp -r` had made was still removed while it held no output. The script of a node that was launched after the job's end could remove the finisher's files. And a Python job's script could not redirect into a file.

**Second fix.** [There are no launch scripts](../launching.md), and no guard.

**Test.** `test_a_launch_script_is_refused_before_it_has_run`, in `tests/e2e/test_admission.py`.
