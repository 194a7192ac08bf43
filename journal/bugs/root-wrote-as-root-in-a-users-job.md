# Root wrote as root in a user's job

**Found by** an independent tester of the operator's tools.

**How it showed.** After root's `suspend` with a umask of 027, the owner could not read `final-status`, and so could not resume. A user who made `final-status` a link had root's `cancel` replace a file of another user's job.

**Cause.** Only `limit` became the owner. Every other command opened JOB with the caller's rights.

**Fix.** [A command acts with the owner's rights](../an-owners-rights.md). A colleague's command gets a disk that refuses every write, since the same link led their `cancel` into their own job.

**Test.** `test_what_root_writes_in_a_job_is_its_owners` and `test_a_link_in_a_job_leads_no_write_to_a_folder_of_the_callers`, in `tests/e2e/test_rights.py`.
