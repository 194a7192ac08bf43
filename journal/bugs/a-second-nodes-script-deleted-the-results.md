# A second node's launch script deleted the results

Found by an independent tester of programs.

| How it showed | Cause |
|---|---|
| With `model; rm -rf results; mv out results` on three nodes, no output was left | [The guard](a-launch-script-clears-outputs-on-every-node.md) ended in every script once the job had finished |
| With `rm -rf run; mkdir run; cd run`, a newcomer removed the others' working folder | Any script could remove what any had made |
| With `exec model > run.log`, each newcomer emptied the log | Only the files that the program had opened were guarded |
| `create` failed if the script's last line needed an output | Those lines ran in earnest, after a program that had computed nothing |

**Fix.** The default is now to deny: see `src/cli/guard/rules.hpp`. Each run of the script has a name, and may change only what it has made. The runtime tells it when the program comes to `run()`, and whether that has finished the job. The last lines of any other run are a rehearsal, whose failure is forgiven. A file that the script's processes hold open at `run()` is a log, to which later runs add. A Python job's script is now under the same guard.

**Options.** To end a script with its program would have left its scratch folders behind, and cut off `time` and profilers. To hold `amend` to the same rule would have kept an old deck. A rehearsal that may make new files leaves half an archive in the finisher's way.

**Cost.** JOB keeps a few small files for each run of the script, and for each name that it changes. A scratch file with a fixed name stays on the nodes that do not finish the job, and no node's script refreshes one that exists. `create` needs a temporary folder, or its first run is not guarded.

**What remains.** At `amend` the script can still write over an output that the runtime has never seen written, such as one that a command makes under a name of its own.

**Wrong guess.** That `getenv` works in any constructor. Bash has its own, which finds nothing between a first `setenv` and `main()`.

**Tests.** `tests/e2e/test_launch_scripts.py`.
