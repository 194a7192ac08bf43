# A first append or replacement destroyed the file that was there

**How it showed.** Found by an independent tester of the files. `JOB/files` was a link to a folder with an earlier run's log. The first `append()` replaced it, with no copy and no warning. After damage to the history, a resume likewise replaced a sound log by a shorter one, and the lines between were in no file.

**Cause.** A write at offset 0, and every replacement, renamed a new file over whatever had the name. A note whose place could not be found in the history was dropped, so every log began at offset 0 again.

**Fix.** [No byte is changed that the history's checksums do not prove](../whose-bytes.md). Anything else is set aside first. A note whose place is in a damaged part of the history still holds, unless the job logs those supersteps again. Each replacement now reads the version that it replaces.

**Test.** `Published.AFileThatIsInTheWayIsSetAside`, `Published.DamageToItsLastRecordsChangesNoFile` and `test_files_that_were_there_first_are_set_aside`.
