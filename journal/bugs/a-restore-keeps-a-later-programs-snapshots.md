# A restored job kept a later program's snapshots that lie behind a link

**How it showed.** Found by an independent tester of the operator's tools. A series is linked to another disk. The user backs JOB up with `cp -a`, amends and runs the job, and restores the backup. The abandoned program's frames stayed in the movie, and `verify` passed.

**Cause.** The backup has only the link, and its history knows nothing of those files.

**Fix.** The first resume after a restore takes such files out of the movie, and moves them to `before-restore.*`. They must be unreported and beyond the checkpoint, so the job makes again any that it owes.

That left four cases, of which a second tester found the last two:

| Case | Now |
|---|---|
| The backup has reported no snapshot in that series, so nothing tells it from a link to another job's | The resume is refused, and nothing is moved |
| A checkpoint's manifest cannot be read, so nothing tells which files will be made again | The same |
| The file has the name of one that an earlier amendment set aside, but other bytes | It moves to `before-restore.*` too |
| The backup is of a finished job, which is never resumed | `verify` names the files beyond its end, and `run` sets them aside |

**Cost.** A job with a link to another's snapshots is refused once it has been restored, or after `chmod -R`, until that link has a dot in its name. `amend` asked for that already.

**Wrong guesses.** A third tester found two. A name that had been set aside was at first refused as doubtful, which stopped plain restores. And `verify` failed a finished backup whose original had merely gone on, so it now spares a copy while the original is there. Also, `links-are-its-own` looked like leave to move the files of any series. But a user who links another job's snapshots only to read them gives that word too.

**The last two cases** could not be told from the history. A program that was amended with `--unchecked checkpoint` may write before the backup's checkpoint, even under the name and size of a reported file.
And a series that only the later program began may as well be another job's. So a snapshot now says who wrote it: its extended attribute `user.bellows.amendment` has the job's identity, which grows by a random tag with each amendment.
A file whose stamp has a tag that the restored settings lack is a later program's, wherever it lies. If the history reports that name, the snapshot counts as missing. In a series that the job has never reported,
the stamp gets the job refused, and nothing is moved, since a copy of the job has the same first identity.

Only an amended job stamps its snapshots, since a later program is always an amended one. The stamp was first an attribute inside the HDF5 file, which every file system keeps.
But an amended job's snapshots then differed from those of a run alone, and three tests hold them to the same bytes, as the manual does. A note beside the files could go stale when a user moves them.

**What remains.** A file has no stamp if it is from before format 5, or its file system keeps no extended attributes, as NFS does not before version 4.2. It is then judged by the history alone, so back such a job up with `cp -aL`.

**Tests.** `test_a_restored_job_drops_a_later_programs_snapshots_behind_a_link`, and `tests/e2e/test_restored_series.py`. Each case was seen to fail without its fix.
