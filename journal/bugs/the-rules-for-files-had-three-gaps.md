# The new rules for files lost an open log's remarks, and took `chmod` for a restore

**How it showed.** Found by an independent tester of [those rules](../whose-bytes.md). Of five remarks that were added to a log through one descriptor, four were in no file. After `chmod -R`, a job whose dumps had been removed was refused as a torn backup. And without `--replace`, a copy's export replaced its original's, and any export an index that had been edited.

**Cause.** Every cut gave the log's name to a new file, and left the old one without any. A restore was told by the ctime of the job's key, which a new mode or link changes too. A copy has its original's identity, and the index was judged by its form.

**Fix.** A remark is cut off in place. A rewind must still make a new file, and links the old one into `superseded-files/uncut`, which costs that log's size on the disk. Files count as copied only if the key was also born after its recorded ctime; a disk that keeps no time of birth still goes by the ctime. The seal covers the job's path, and the index has a checksum.

**Test.** `test_what_is_added_through_an_open_log_is_kept`, `Published.WhatIsAddedToALogThatARewindHasCutIsKept`, `test_a_new_mode_does_not_make_a_job_a_backup` and `test_an_export_replaces_only_an_unedited_export_of_the_same_job`.
