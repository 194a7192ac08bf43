# A backup's files were taken on trust

**How it showed.** Found by an independent tester of the files. A job that was resumed from a `cp -a` of a running one finished without some of its files. A restored job kept a later program's dumps, and overwrote others. `verify` passed all of these, and any damaged backup of a running job. On a disk without extended attributes, a later program's snapshots passed too.

**Cause.** The publisher's note was believed, though it is copied at another moment than the files. An absent file counted as removed by the user. `verify` read replaced files only beside a final status, and nothing without a sound note. A snapshot without a stamp was judged by its size.

**Fix.** In a job that may have been restored, every file is held against the history before it goes on. What the history carries is made again, what lies beyond the checkpoint is left to the replay, and any other loss refuses the resume. `verify` needs no note. A snapshot behind a link that has no stamp is read. The cost is an `accept-losses` for a copy of a job whose large files were removed on purpose.

**Test.** `Published.ARestoredJobGetsWhatTheCopyMissedAndLosesWhatCameLater`, `Published.AnInspectionFindsEachChangedFileWithOrWithoutTheNote` and `test_a_backup_that_missed_files_is_mended_or_refused`.
