# `top` believed a folder's name

**Found by** an independent tester of the operator's tools.

**How it showed.** A user queued a job whose working folder had a newline in its name, followed by what looked like a line of `squeue`'s. `top` listed a job of 200 nodes under another user's name.

**Cause.** The owner was taken from that line.

**Fix.** The owner is the folder's. For a folder that cannot be seen, each true line of `squeue`'s now carries a word that is drawn for that call.

**Test.** `test_a_folders_name_lists_no_job_under_another_users_name`, in `tests/e2e/test_rights.py`.
