# One failed write locked a restored job for good

**How it showed.** Found by a test of the operator's tools. A backup was restored to its old path, and a quota was exceeded during its first `run`. From then on every command said that only a job's owner can control it.

**Cause.** A copy gets new credentials, and the old ones are removed first. At the old path it is known for a copy by the time of its key, so with no key it passed for the original.

**Fix.** A folder with another inode and no key is a copy, so the next command finishes the work.

**Test.** `test_it_still_becomes_one_if_the_first_try_fails_half_way`, in `tests/e2e/test_job_folder.py`.
