# A job can be set back just as its disk gets room

**How it showed.** In the simulator, the disk was full for two to four minutes, and snapshots failed all that time. One to four seconds after it had room again, the job went back to its last save, with no node lost.

**Cause.** Probably this: a job whose snapshots have long failed stops, and it goes by the last failure that it has heard of. A try that would succeed may be under way.

**Still open.** Nothing was tried. It costs what the stop would have cost a moment earlier, and no saved work.

**Test.** The `evictions` lines of `tests/sim/known-failures.txt`.
