# An extended job dropped some records, and had others twice

An independent tester of programs found it.

**How it showed.** After `amend` had given a finished job a later end, the first new XYZ frame lacked its count of atoms. Binary records of the old last iteration came twice, as did an unfinished line. And what the first new iteration did before its first superstep was lost, if that was a `pwrite`, a change to an HDF5 file or a command.

**Cause.** The takeover runs on into the first new iteration, and all that it wrote was compared with the file's end: lines one by one, and other bytes as a whole.

**Fix.** The repeat ends with the replayed iteration. A line that the old program had begun is finished.

**Wrong guess.** That it would do to hand in all of the new iteration's additions. Only those were kept.

**Tests.** `test_an_extended_job_has_each_record_once` and the case `framed`, in `tests/e2e/test_next_process.py`.
