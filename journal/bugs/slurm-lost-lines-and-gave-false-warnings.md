# Under Slurm, lines were missing from the output file, and `run` ignored the queue

**How it showed.** What the program printed between the loss of one leader and the start of the next was in the history, but not in any `slurm-ID.out`.
`suspend` warned that requests might be left in the queue, when none was. And `bellows run` started a job whose core was waiting in the queue, and would start it a second time.

**Cause.** A new leader began to read at the history's end. `scancel` fails if one of its jobs has just ended. Only `submit` looked at the queue.

**Fix.** A leader notes in `JOB/slurm/told` how far it has told the story, and its successor goes on from there. A job that has ended is no failure of `scancel`.
`run` refuses a job that has a core in the queue.

**Test.** The last three tests in `tests/e2e/test_slurm.py`.

**Cost.** A leader that dies between printing a line and noting it has that line printed twice.
