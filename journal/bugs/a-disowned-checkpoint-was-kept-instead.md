# A checkpoint that had been given up was kept instead of a good one

**How it showed.** Found by a reading of the code. A job is amended with `--unchecked checkpoint`, and the checkpoint that was given up is on its disk, or comes back. If the disk then runs short of room,
the job deletes its only usable checkpoint and keeps that one. With room enough, it keeps one usable checkpoint instead of two.

**Cause.** The furthest checkpoints were kept, whichever program had written them.

**Fix.** One that an amendment has disowned does not count. It is deleted once a usable one has been published or read back.
At first nothing was deleted if all were disowned, so a disk with room for two took no further checkpoint, as a test found. Now only the furthest of those stays.

**Test.** `Checkpoints.RoomIsNotMadeByKeepingOneThatIsDisowned`, `RoomIsMadeThoughAllAreDisowned` and `NorDoesThatCountAsOneOfTheTwo`, in `tests/unit/store/checkpoints_test.cpp`.
