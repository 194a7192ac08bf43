# A coordinator whose mount had healed never finished its checkpoint

**How it showed.** In the simulator, a coordinator was retired for its mount while every other node was leaving. The mount healed, but the job neither suspended nor released anyone, for as long as it was watched.

**Cause.** A coordinator that doubts its own disk leaves the checkpoint's last file, the manifest, to its successor. There was none to be had.

**Fix.** It tries again every 10 s while it waits.

**Test.** `sim_last_copy_300641`.
