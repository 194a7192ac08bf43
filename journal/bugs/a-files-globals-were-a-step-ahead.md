# The globals in a snapshot or an export were a step ahead of its cells

**How it showed.** A test of the clients wrote a body that advances its clock before it runs a phase. A snapshot with the cells of time 5 said time 6.
If the next superstep was a `loop.read()`, the attribute also had 72 bytes too many.

**Cause.** The file was given the globals of the next superstep, which is all that the job kept.

**Fix.** The loop notes the globals when a snapshot is asked for, or an export allowed, if they differ from the next superstep's. An export between iterations has those with which the last one ended.
Messages and manifests have two more optional fields.
A test of this fix found that it made an amended job write its last snapshot twice, and that it missed a job which `stop_after` ends. Both are mended.

**Test.** `Export.RecordsTheGlobalsThatGoWithTheCells` in `tests/unit/hdf5/export_test.cpp`, and the two with `clock` in `tests/e2e/test_snapshots.py`.
