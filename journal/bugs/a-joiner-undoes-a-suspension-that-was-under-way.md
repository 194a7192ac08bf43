# A joining node undid `suspend` if the job was already suspending itself

**How it showed.** All working nodes were asked back, so the job began to suspend itself. A user's `suspend` came in the same second, and succeeded. A node that had been trying to join through a firewall then resumed the job.

**Cause.** A node that is still joining leaves if a user has suspended the job, but resumes one that stopped for want of nodes. A job kept only the first reason that it was given, and a job that had stopped heard no request at all.

**Fix.** A user's request is recorded beside the reason. If the job has stopped already, the command writes that into its final status. It then looks again, and starts over if a node has been quicker.
A node that has read the old status, and has yet to take office when the command looks, [is waited for](suspend-did-not-hold-a-job-that-had-stopped.md).

**Test.** `Joiners.ANodeDoesNotUndoASuspensionThatTheJobHadBegunByItself`, and `test_a_joining_node_does_not_resume_a_job_that_had_suspended_itself_first` in `tests/e2e/test_exits.py`.

**Cost.** `Record` and `JobStatus` have a new field.
