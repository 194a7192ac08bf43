# A job that had stopped on a full disk made no saves, and two losses minutes apart took its last

**How it showed.** In the simulator, with a disk that stayed full. A job that had finished, or was stopped for a fault, lost a node, and another two minutes later. It then went back to step 0, or ended with nothing on disk.

**Cause.** A job that has stopped gives up any save for its last checkpoint, which is usually the better protection. But every new try at the checkpoint did so again.
So the copies that went with a lost node were never made again, unless that took less time than the disk took to refuse.

**Fix.** Once the disk has refused the checkpoint, a save that is due, or that lacks copies, goes ahead of the next try. That try waits for it for at most 180 s.
It does not wait while a leaver's deadline is less than 180 s ahead, since only the disk can help a job whose machines are about to be taken.

**Test.** `StoppedOnAFullDisk` in `tests/scripted/last_copy_test.cpp`.

**Cost.** After a disk has refused the last checkpoint, the job can end later by the time of one save.
