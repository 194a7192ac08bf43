# `layout` showed a save with no holders once a job had failed

**How it showed.** A kernel crashed on every node that tried it, and the job wrote its save to disk and stopped. `layout` then gave that superstep as
`saved_step`, which means that two nodes hold it, beside an empty list of holders for every tile. Three checks of the promises saw it. Nothing was lost.

**Cause.** A job that fails gives up the copies in memory once they are on disk, but its last status keeps the number of the save.

**Fix.** `layout` shows no saved step for a failed job in which nobody holds one. `status` has the checkpoint from which the job would resume.

**Test.** `test_the_layout_of_a_failed_job_shows_no_save_that_nobody_holds` in `tests/e2e/test_program_faults.py`.
