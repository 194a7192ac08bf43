# A launch script ran many times

Found by two independent testers of programs.

| How it shows | Cause |
|---|---|
| `rm -rf old; mv out old; mkdir out; model` deletes the last job's results | `create` runs the script twice, and [the guard](a-launch-script-clears-outputs-on-every-node.md) holds neither run back |
| `create` fails if the script's last line needs an output | Those lines run in earnest, after a program that has computed nothing |
| With `model > run.log`, each newcomer, resume and amendment empties the log | Only the files that the program opens are guarded |
| With `echo a > deck; echo b >> deck`, nodes that start together can mix their lines | Every run writes the script's own files anew |
| `model; echo done >> notes` adds a line for every run | Every run may add to a file |
| `model; echo $? > exitcode` says 0 before the job has run | `create` and each leaver run that line too |
| `echo a > f; gzip f` fails at `create` or `amend`, and with `gzip -f` on nodes that start together | Each run meets the files of another |

**Fix.** [There are no launch scripts](../launching.md). Any command but a Bellows program is refused before it has run, and the script goes around `bellows run`.

## A rewrite that failed

Commit c6bd8f8c let each run of the script change only what that run had made. The lines after the program were a rehearsal, except on the node that finished the job, and later runs added to a redirected output. That mended all but the first row, and [two bugs that have since had narrower fixes](a-second-nodes-script-deleted-the-results.md). But an independent tester of users' habits then found these, all but the last on one node:

| Script | What the rewrite did |
|---|---|
| `mv f f.orig; echo case > f; model; mv f.orig f` | Destroyed the only copy of `f` |
| `model > result.csv` | Kept the false total of `create`'s trial at the top |
| `set -e; mkdir scratch; model; cp log final; rm -r scratch` | Failed at `create`, on its own remains |
| `(until [ -e stop ]; ...) & model; touch stop; wait` | Hung `create` |
| `[ -e running ] && exit 1; touch running; model; rm running` | Blocked the resume |
| `model; cp log final`, where the program ends by `_exit` | Copied nothing |
| `model; cp $SCRATCH/* dumps` | Brought back only one node's dumps |

These were worse than what it mended, so it was undone.

**Why it failed.** A script's last lines often undo its first, so the two must be equally real. And some are meant once for the job, others once for each node, which no file call reveals.

**Test.** `test_a_launch_script_is_refused_before_it_has_run`, in `tests/e2e/test_admission.py`.
