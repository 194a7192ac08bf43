# A resume stumbled over a moved folder, missing logs, or a mirror's leftovers

**How it showed.** In three ways, none of which lost anything. Found by a test of the operator's tools.

1. The folder in which the job was created had been renamed. `run` said that the job's program did not exist, though it did.
2. `JOB/logs` had been deleted. `submit` succeeded, and Slurm then failed every allocation without a word.
3. A mirror of JOB, refreshed without deleting, was submitted. It had several leaders at once.

**Cause.** The error of entering the folder was taken for that of starting the program. The batch scripts start in `JOB/logs`, which nobody made again.
The leader is whoever has the one file in `JOB/slurm/leader`, and the mirror had gathered several.

**Fix.** The message names the folder, and `amend`, which gives the job another. `JOB/logs` is made before each request to Slurm. `submit` leaves one file.

**Test.** `test_a_job_whose_working_folder_is_gone_says_so`, in `tests/e2e/test_job_folder.py`, and `test_a_job_is_submitted_without_its_logs_and_with_the_names_of_old_leaders`, in `test_slurm.py`.
