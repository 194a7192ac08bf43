# `status` failed at the moment that a job was resumed

**How it showed.** Once, in `test_a_poison_tile_stops_the_job_until_it_is_mended`, `status` said that it could not open a file in `final-status/`.

**Cause.** Whoever resumes a job removes its final status. A reader asks for that file's size and then opens it again, and the removal came between the two.

**Fix.** If the read fails and the file is now absent, the job has no final status.

**Test.** `History.AFinalStatusThatIsRemovedAsItIsReadIsNoError`.
