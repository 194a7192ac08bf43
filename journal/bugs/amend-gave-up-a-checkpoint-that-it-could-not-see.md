# `amend` gave up a checkpoint that it could not see

**How it showed.** Found by a test of the operator's tools. `JOB/checkpoints` was a link to a disk that was not mounted where `amend` ran. It sent a finished job back to step 0, and exited with 0.
Once the disk was back, nothing would use the checkpoint, and the next run deleted it.

**Cause.** `amend` took the furthest checkpoint that it found, and an amendment disowns all beyond that. It never asked which one the job had reported.

**Fix.** It refuses, and changes nothing, if it would go on from before the last checkpoint in the history or the final status. Put that back, or give it up with `--unchecked checkpoint`.

**Cost.** It takes that option too if the checkpoint is there but damaged, since one that is only half restored looks the same.

**Test.** `test_a_checkpoint_that_is_out_of_sight_is_not_given_up`, in `tests/e2e/test_amend.py`.
