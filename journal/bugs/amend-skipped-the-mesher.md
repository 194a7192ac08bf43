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

**Still open.** The job keeps the old model, silently, if only the command's environment or working folder has changed, or a source that it found by a pattern has gone. Remove the model before `amend`. No fix was tried: `create` would have to record what each command reads, and it does not watch them.

**Tests.** `test_amend_makes_an_input_again_from_an_edited_deck` and those after it, in `tests/e2e/test_own_files.py`.
`test_amend_sees_any_other_reason_for_a_new_mesh` is expected to fail.
