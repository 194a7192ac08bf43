# `amend` took another job's snapshots

**How it showed.** Found by an independent tester of the operator's tools. A link in `JOB/snapshots` led to another job's. `amend` moved those files aside, and cut their movie.

**Cause.** Every name without a dot was taken for a series.

**Fix.** `amend` refuses a link that leads to snapshots, if the job has reported none there. At first it looked only for a movie, and a second tester found that an archive without one was still emptied.

**Test.** `test_amend_spares_another_jobs_snapshots_behind_a_link`. It was seen to fail without the fix.
