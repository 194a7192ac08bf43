# Without hard links, what is added through an open log is lost after a rewind

**How it shows.** Found by reading, after [a tester's report](the-rules-for-files-had-three-gaps.md). Someone keeps a log open to add remarks, and the job is amended or superseded. Later remarks go to a file that has no name. The job's own lines are whole.

**Cause.** A rewind gives the log's name to a new file, to fence off a deposed coordinator. The old file is kept by a hard link.

**Still open** on disks that have none. A rename would keep it, but a deposed coordinator could then take its successor's log away. No test shows it.
