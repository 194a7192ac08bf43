# A job waited for nodes without a word, and warned of a save that nobody waited for

**How it showed.** A resumed job did not fit on the nodes that had come. It stayed in `starting`, held them, and said nothing. `checkpoint` and `export` waited for such a job in silence too.
And while a slow last checkpoint was written, a job warned that "a save is late".

**Cause.** Nothing told of that wait. A save that had given way to the last checkpoint was still timed.

**Fix.** Half a minute after the last node has come, a warning and `status` say how many the job has and needs. The two commands say at once what they wait for.
No save is timed once the job is ending.

**Test.** `Joiners.AJobThatDoesNotFitOnThoseWhoHaveComeSaysSo`, `Checkpoints.NoSaveIsCalledLateWhileTheLastCheckpointIsWritten`,
and `test_a_command_says_that_it_waits_for_the_job_to_start` in `tests/e2e/test_commands_end.py`.
