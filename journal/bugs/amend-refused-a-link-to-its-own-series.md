# `amend` refused a link to the job's own series

**How it showed.** Found by an independent tester of the latest fixes. After `ln -s slice JOB/snapshots/latest`, `amend` said that the job had not reported those snapshots.

**Cause.** [The check for another job's snapshots](amend-took-another-jobs-snapshots.md) compared names.

**Fix.** It compares the folders that the names lead to.

**Test.** `test_amend_takes_a_second_name_for_the_jobs_own_series`, seen to fail without the fix.
