# A checkpoint noted the sizes that its lists had a moment earlier

**How it showed.** A test emptied 128 MiB of tile lists just after a resize, and suspended the job at once. Its checkpoint had 56 KB, but each resume on a node of 150 MB said that it "does not fit". Nothing was lost.
By a reading of the code, lists that had just grown were missed in the same way, so that a resume might be tried on too few nodes.

**Cause.** A checkpoint's manifest [noted the sizes of lists](lists-counted-for-nothing.md) as they were last measured, not as they were written. They are measured once a second at most.

**Fix.** Each writer reports the sizes of the lists in its part. A coordinator that takes over a checkpoint still goes by the last measurement for a part whose writer has gone by then.

**Test.** `test_nor_do_those_that_were_emptied_just_before_the_checkpoint`, in `tests/e2e/test_failing_saves.py`. The test before it had the same race, and lost it once on a busy machine.

**Still open** for a part whose writer and coordinator have both gone before the checkpoint is published. That was found by reading `Parts::list_units`. If a resume says that it does not fit, give it more nodes.
`tests/known/test_stale_sizes.py` is expected to fail. It releases six writers, among them the coordinator, while two mounts hang, and the lists then grow: a checkpoint of 37 kB does not fit in 64 MiB. It fits if the coordinator stays.
