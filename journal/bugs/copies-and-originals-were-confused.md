# A running job was taken for a copy, and a copy for the original

**How it showed.** A running job was seen through a second mount that makes up its inode numbers. A node started there took it for a copy, and deleted its ledger and credentials.
And after `mv job a; cp -a a job`, both folders passed for the original, and their nodes joined one coordinator.

**Cause.** A folder was the original if it had the recorded path or the recorded inode, and a copy otherwise. Nobody asked whether nodes were at work in it.

**Fix.** Before a folder becomes a job of its own, the command watches `JOB/runners`. In a true copy those files stand still. If they change, it refuses, and names the path to use.
The settings also record when the job's key file last changed, which no copy can keep. A folder at the old path with another inode and a later key is a copy.

**Test.** `test_a_running_job_that_looks_like_a_copy_is_left_alone` and `test_a_copy_at_the_originals_old_path_is_a_job_of_its_own` in `tests/e2e/test_job_folder.py`.

**Cost.** The first start of a copy that was made of a running job waits for a failure timeout. A backup that is restored to its old path gets a new id and a `copied` event.
