# A sick node was put out with a save that the history did not have

**How it showed.** In the simulator, with several faults that last. The disk was full, the coordinator changed, and the only node with the last save fell sick.
It was retired, and the job went back to its start. When it was kept instead, and was itself the coordinator with a bad mount, the job stood still for good.

**Cause.** A new coordinator took the last save from the history, which a full disk had kept short, and so saw nothing to protect. And only a coordinator publishes a checkpoint.

**Fix.** No sick node goes before the coordinator has seen what the nodes hold, and a save that it finds there is guarded like one that was reported.
A sick coordinator that is kept for its copies hands its role to another node.

**Test.** `UnloggedSave` and `SickCoordinator` in `tests/scripted/copies_test.cpp`, and `sim_last_copy`.

**Still open.** A coordinator whose mount fails for good, and that is not retired because the job is ending or cannot spare it, still never publishes the last checkpoint.
Nothing is lost, and the job ends once the mount is mended. `tests/sim/known-failures.txt` has seeds.
