# A history that was deleted under its writer was never missed

**How it showed.** The open file in `JOB/events` was deleted. All later output of that coordinator was lost too, the job exited with 0, and `verify` found no damage. Found by an independent tester of the operator's tools.

**Cause.** The writer went on in a file that had no name, and its successor began a history without a predecessor.

**Fix.** The writer lists the segments before each write anyway. If its own is gone, it copies it back from its descriptor, and seals it with a new one. A file server may have destroyed the bytes: then that seal shows `verify` and `events` what is missing. They also miss a history that begins in mid-run.

**Not checked.** The case of a file server was tried only on a simulated disk.

**Tests.** `test_a_history_that_is_deleted_under_its_writer_is_put_back`, `History.GoesOnAfterASegmentThatIsGoneForGoodAndMissesIt` and `History.MissesABeginningThatWentWithItsWriter`. All three were seen to fail with the fix taken out.
