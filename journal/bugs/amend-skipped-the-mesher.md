# `amend` skipped the command that reads the new deck

Found by an independent tester of programs.

**How it showed.** `main()` calls `system("mesher deck > model")`. After an edit of the deck and `amend`, the job went on with the old model.

**Cause.** A command was left out whenever its text was the same as at first.
So was the first of a chain, one that did not name its deck, and one whose model a refused `amend` had rewritten, which then looked edited by the user.

**Fix.** `amend` first tries each such command so that it can change nothing, and notes what it reads. It runs the command again if any of that has changed, or if another input has.
JOB notes what such a run has made, so only the user's own edit is kept. `amend` is refused if a file on the way would differ, if the command now fails, if it makes only a part of a file, or if the deck was edited after the model.

**Cost.** `amend` takes as long as the set-up commands, or twice that.

**Wrong guesses.** That a command's words tell what it reads. That it would do to run every command again: a model with random numbers would then change at each `amend`.
And `amend` may not replace a file on the way by itself. After two amendments, a log looks just as untouched.

**Three more ways,** which another independent tester found:

| The command was skipped though | Cause | Fix |
|---|---|---|
| `main()` had just written another deck | Both fell in one tick of the files' clock, so the deck counted as the command's work | The command waits until [that clock has passed them](file-times-do-not-follow-one-clock.md) |
| A folder of sources had been swapped | No file's time had changed | A source that JOB has noted is judged by its hash |
| A second command, which filters its result, had changed | That one ran alone, on its own earlier result | `amend` asks for the file to be removed |

A third tester found the reverse: `cat extra >> model` counted as harmless, so each `amend` added to the model again. A command that appends is now run once, like one that empties.

A fourth found that commands were matched one by one, by their text:

| What went wrong | Fix |
|---|---|
| `rm -f model` was left out, and `cat base >> model` run again. So was `sed -i -f edit model`, on its own result | The trial notes what a command reads or adds to without having begun it. `amend` is refused if that is its own old work |
| New arguments dropped, repeated or reordered a command, and the rest were left out | `amend` is refused if a command is left out and the model's list of commands has changed |
| After the advised removal of the model, only its first command ran | [A command runs if `main()` has begun its file](a-scratch-model-was-half-made.md) |
| `mkdir -p out /local 2>> log` refused a node that lacked `/local`, since `>>` made it a danger to `out` | A command of harmless programs alone is run, confined |

The first attempt at the first row failed: the trial of `rm` had left its mark, so that the next trial seemed to begin the file.
A fifth tester found two regressions in what landed. The new trial really made files that were absent, and the real run added to them: it now removes them.
And one text that is run in two folders was counted twice for the first: each run now has its own record.
One cost stays. A command that only looks at its old result, as `cmp -s a m || cp a m` does, is refused until that is removed.

**What that left open.** `main()` adds its own lines to a command's model once more at each `amend`. And with `cat a > t` and `mv t model` as two commands, every later `main()` leaves a stray `t`, by which a second `amend` misses an edit of `a`.
Counting `t` as made by `mv` was considered and dropped: nodes would race for it. Likewise `mesher deck > model && rm deck` leaves a stray deck on a node, which hides the new one from `amend`.
A step that is new and appends, that `popen` starts, or that worked on an intermediate file and is dropped, also gives another model than a fresh run.
Five testers have each found more such ways. Guessing which of `main()`'s commands to repeat cannot be made right, and a later design should have `amend` run all of them in a private copy of the folder.

The job also keeps the old model, silently, if only the command's environment or working folder has changed, or a source that it found by a pattern has gone. Remove the model before `amend`. No fix was tried: `create` would have to record what each command reads, and it does not watch them.

**The end of it.** [The fence](../fence.md) refuses every command before `run()` has returned, and the code that is described here is gone. The user runs the mesher before `bellows run` or `amend`, and its model is a plain input.

**Test.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`.
