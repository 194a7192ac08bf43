# A caller's secret went to a job's etcd

**Found by** an independent tester of the operator's tools.

**How it showed.** A user made `JOB/etcd-password` a link to a one-line file of root's. Root's `status` or `release` sent that line to the user's own etcd, as a password.

**Cause.** The file was opened with the caller's rights, and nobody asked whose it was.

**Fix.** [A command acts with the owner's rights](../an-owners-rights.md). That covers root. For a colleague, `open_secret()` looks at the file that it has opened, and refuses one that is not the owner's. The job's keys had the same flaw: by a link to a colleague's `credentials`, that colleague's `cancel` could be aimed at their own job.

**Test.** `test_a_link_in_a_job_does_not_make_the_callers_key_its_own`, in `tests/e2e/test_rights.py`. The password goes through the same function, and the tester's scene with a real etcd passes.
