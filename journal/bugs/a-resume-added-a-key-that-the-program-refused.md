# A resume added a key that the job's program refused

**How it showed.** Found by an independent tester of the latest fixes. A job that an earlier build of format 4 had suspended could be resumed by neither build, once the new one had tried.

**Cause.** The resume wrote `settings.json` again, with the new checksum. The job's own copy of its program does not know that key.

**Fix.** Settings without a checksum stay so until `amend` gives the job another program. The cost is that this also holds if the user has deleted the line.

**Test.** `test_settings_gain_a_checksum_only_with_a_new_program`, seen to fail without the fix.
