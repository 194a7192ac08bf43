# Under Slurm, a new job blamed machines for an earlier job at its path

An independent tester of the operator's tools found it.

**How it showed.** A user twice cancelled a job, removed its folder and submitted anew. The third job excluded every machine that those had used, and where there were no others, was not renewed.

**Cause.** Slurm still listed the cancelled jobs' scripts as failed, and their logs had gone with the folder. Only a resume noted which failures were from before its time.

**Fix.** Every submission notes them, which costs one `squeue`.

**Test.** `test_a_new_job_blames_no_machine_for_an_earlier_one_at_its_path`, in `tests/e2e/test_slurm_faults.py`.
