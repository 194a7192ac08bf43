# A sick node was put out with a save that the history did not have

**How it showed.** In the simulator, with several faults that last. The disk was full, the coordinator changed, and the only node with the last save fell sick.
It was retired, and the job went back to its start. When it was kept instead, and was itself the coordinator with a bad mount, the job stood still for good.

**Cause.** A new coordinator took the last save from the history, which a full disk had kept short, and so saw nothing to protect. And only a coordinator publishes a checkpoint.

**Fix.** No sick node goes before the coordinator has seen what the nodes hold, and a save that it finds there is guarded like one that was reported.
That holds too if the history has an older save that is on disk, and for a leaver at its deadline.
A sick coordinator that is kept for its copies hands its role to another node. So does [any that cannot write](sick-coordinator-among-leavers.md).

**Test.** `UnloggedSave` and `SickCoordinator` in `tests/scripted/copies_test.cpp`, and `sim_last_copy`.
