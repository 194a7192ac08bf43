# An older or damaged version passed for a staged file

**How it showed.** Found by an independent reviewer of the causes of bugs, and shown by a tester. A version that waited in `JOB/staged` was purged, or changed in one byte. The job finished with the version before, or with the wrong byte, and no warning.

**Cause.** Sizes were compared, though the record has a checksum. A version that was missing got one warning at most, and was then forgotten.

**Fix.** A staged file is read before it is published. A version with no sound copy is noted as owed, and the job does not finish until it is replaced, staged again by a replay, put back, or given up by `accept-losses`. Publishing reads each large file once more.

**Test.** `Published.ADamagedVersionIsOwedUntilAReplayStagesIt` and `test_a_job_does_not_finish_with_a_file_that_it_cannot_mend`.
