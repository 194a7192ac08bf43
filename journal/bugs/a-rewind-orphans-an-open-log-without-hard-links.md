# Without hard links, what was added through an open log was lost after a rewind

**How it showed.** Found by reading, after [a tester's report](the-rules-for-files-had-three-gaps.md). Someone kept a log open to add remarks, and the job was amended or superseded. Later remarks went to a file that had no name. The same held if `JOB/files` was a link to another disk, and for a log that was set aside whole.

**Cause.** A rewind gives the log's name to a new file, to fence off a deposed coordinator. The old file was kept only by a hard link. A plain rename would have let a deposed coordinator take its successor's log away.

**Fix.** Where no link can be made, and the log may be open, it is renamed by way of the writer's temporary, which a successor removes. A copy goes ahead of it, so nothing is lost if that happens half-way. A rename cannot leave the disk, so on another one the log goes to `JOB/files/.bellows-uncut`.

**Cost.** One more copy of such a log, whose name is absent until its first part has been copied back.

**Test.** `Publisher.SoItIsOnADiskWithNoHardLinksHoweverMuchIsCut`, `Publisher.NorIfItsSuccessorTakesBackWhatItWasPublishing`, and `test_remarks_on_another_disk_outlast_an_amendment`.
