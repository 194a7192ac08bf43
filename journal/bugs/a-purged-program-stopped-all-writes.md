# A purge of `JOB/program` kept a running job from writing anything

**How it showed.** Found by an independent tester of the operator's tools. Every write failed with "the job's folder is no longer at", so the save never reached the disk.

**Cause.** Nodes knew JOB only by their program's folder.

**Fix.** If that is gone, and no other has taken its place, they look for its name in the settings. A resume says that the program is missing, and that `amend` brings it back.

**Test.** `test_a_running_job_whose_program_has_been_purged_keeps_its_work`. It was seen to fail without the fix.
