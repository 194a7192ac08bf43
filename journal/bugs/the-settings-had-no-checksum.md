# A flipped bit in the settings gave a wrong answer

**How it showed.** Found by a developer, from a tester's lead. A job had checkpoints of steps 20 and 30, and was amended at 30 with another input. One flipped bit made `amended_step` 20. The new program took over there, and `run` exited with 0 and a wrong digest. `verify` blamed a checkpoint. It passed most flips in other places of that file.

**Cause.** `settings.json` had no checksum.

**Fix.** Its second line is a checksum of the others, which every command and node checks. A file without that line is taken as it is, as those of older formats must be.

**Wrong guess.** That a flipped argument would do it: the arguments are stored twice, and compared. One flipped bit in the middle of each other file of that job gave no wrong answer either. `slurm.json` and the marks that nodes leave in `JOB/program` still have no checksum, and were not tried.

**Cost.** A job whose settings are damaged takes no command until they are put back, or that line is deleted.

**Tests.** `test_a_flipped_bit_in_the_settings_does_not_move_an_amendment`, in `tests/e2e/test_wholeness.py`, which was seen to fail without the fix, and `Settings.EveryFlippedBitIsRefused`.
