# A resume can overlook a snapshot that was cut short or lost

**How it showed.** A tester of the operator's tools found holes in [the check for missing results](a-resume-was-silent-about-lost-results.md). In each, the job finishes with 0, though a snapshot that it had reported is of no use. Something other than Bellows must have spoilt that first.

**Fix.** An empty file, such as `cp` leaves when it meets a quota, now counts as missing.

**Still open.**

- A file that is cut short, but not empty, passes. The history has no sizes, and a user may rightly have compressed the file. Heed the errors of whatever copies JOB.
- `bellows node` does not look at a JOB that was not restored, and so leaves `do-without` for a later resume. To use it up, each node would need the job's lock, and nodes that start together could be refused. Remove the file yourself.
- If the disk fails just as `node` or `amend` asks for the time of the job's key, a restore in place is not noticed. That took 2 of 824 injected faults, and has no test. `run` and `submit` still look for missing results.
- `status` can fail in the instant in which a copy gets its own keys. Ask again. This has no test either.

**Test.** `test_a_snapshot_that_has_been_cut_short_counts_as_missing` and the test after it, in `tests/e2e/test_job_folder.py`. All but the empty file's case are expected to fail.
