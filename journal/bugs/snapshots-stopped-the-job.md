# A full /dev/shm, or moving the snapshots away, stopped the job

**How it showed.** With `/dev/shm` full on the coordinator's machine, or `JOB/snapshots` moved away while one was half made, the job stood still for two minutes and suspended.

**Cause.** A file's header is laid out in `/dev/shm`, and `/tmp` was tried only if no file could be made there. A missing manifest was taken for a passing error, and tried for ever.

**Fix.** The header goes to the first of `/dev/shm`, `/tmp` and `/var/tmp` that has room for it. A missing manifest is damage. A damaged snapshot is taken again by a replay
if no later save has counted yet. Otherwise it is still given up, with a `snapshot_lost` event: only going back behind a confirmed save could bring it back.

**Test.** `test_they_are_written_though_dev_shm_is_full` and `Snapshots.OneWhosePartsAreRemovedIsTakenAgainByAReplay`.
