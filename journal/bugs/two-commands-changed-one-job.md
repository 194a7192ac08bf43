# Two commands changed one job at once

**How it showed.** Two `amend`s both succeeded, and left no program, or an empty `settings.json`. A resuming `run` wrote the old settings back after an `amend`, or took back a `cancel`.
Nodes that started during an `amend` ran the old program, and pruned the checkpoint that it had chosen.

**Cause.** There was no lock. Each command wrote back what it had read at its start, through a draft of the same name, and a resume removed whatever final status it found.

**Fix.** A command that changes a job first shows itself in `JOB/writers`, and goes on only when it sees no living other there. That needs no lock of the file system's. It then reads the job again.
Nodes wait for it before they read their arguments. If one was already on its way in and resumes the job, `amend` sees a new term in the history, and refuses. A resume never removes the status of a job that is over.
The settings' draft has a name of its own, and is read back before it counts.

**Test.** `test_two_amends_take_turns` and the three tests after it, in `tests/e2e/test_one_writer.py`.

**Cost.** Nodes and other commands wait while an `amend` lasts, for up to 1,000 s.
