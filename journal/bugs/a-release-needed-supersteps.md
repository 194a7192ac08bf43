# A release had no last resort

**How it showed.** Leavers were still held after 120 s when a kernel hung, when supersteps took a minute, or while the job was loading its tiles. A scheduler then kills them, with the save.

**Cause.** A node went only once its tiles had moved, and that takes two or three supersteps.

**Fix.** With 40 s left, or as soon as the deadline is at risk, the kept save is written as a checkpoint, which needs no superstep. With 2 s left, leavers that still have tiles are released if the
save is on disk or whole without them, and the job goes back to it. A leaver that coordinates hands over first.

**Test.** `LastResort`, in `tests/scripted/releases_test.cpp`.

**Cost.** The work since the last save is done again. A drain that takes over 80 s writes a checkpoint. There is no last resort if the disk is too slow as well.
