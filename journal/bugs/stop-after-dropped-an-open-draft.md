# `stop_after` dropped an open draft with no word

**Found by** an independent tester of the files.

**How it showed.** A loop kept a record open for 100 supersteps, and `stop_after(90)` ended the job. There was no file, and no warning.

**Cause.** The body never goes on from there, so nothing looked at its drafts again.

**Fix.** The job names the file in a `warning`, and so does a run alone. It is still not handed in: its last bytes are in the program's buffers, and no reader may see a part. A job that is amended to go on writes it whole.

**Test.** `test_a_draft_that_is_open_at_the_last_superstep_is_named`, in `tests/e2e/test_watched_drafts.py`.
