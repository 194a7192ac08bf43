# An `amend` that failed was half done

**How it showed.** After one failed write the history told of an amendment that never was, and the old program's output appeared twice. After another, `run` printed the old program's digest as the amended job's.

**Cause.** `amend` made three writes: the history, the settings, and the final status.

**Fix.** The settings are now the one write that amends a job, and come first. The new program's folder has a note that the rest of JOB has yet to be told. `amend` then drops the old program, reopens the job, writes the event and takes the note away.
If it is cut off, `status` already shows the job as amended, and the next command that starts or changes the job does the rest before any node starts. At worst the `amended` event appears twice in a row.
`amend` also names each checkpoint that it passes over, and never takes one that an earlier amendment had left behind.

**Test.** `test_an_amend_that_meets_a_failure_is_done_wholly_or_not_at_all` in `tests/e2e/test_one_writer.py`.
