# Beside a full disk and a sick mount, a drain's save stays open for good

**How it showed.** In the simulator, both nodes of a job are asked back while one has a full disk and the other a sick mount. Several suspensions fail.
The drain's save is still open four minutes later, though its keeper reports that it holds every tile. The leavers stay, also once the faults are over.

**Cause.** Not found. No transfer is outstanding.

**Still open.** No saved work is lost.

**Test.** Seed 12008346 in `tests/sim/known-failures.txt`.
