# A kernel that hung during a recovery made a leaver late

**How it showed.** In the simulator, a kernel hung on one node just as another was lost. The recovery waited 68 s for it, and a leaver's deadline passed meanwhile.

**Cause.** A recovery waits for kernels that are still running, and a kernel is given many supersteps' time before it is doubted. The last resort cannot write the save while a recovery is under way.

**Fix.** With 30 s left to a leaver, a kernel that holds up a recovery is given only twice the longest superstep so far, and at least a failure timeout.

**Test.** Seed 7000923, in `tests/sim/regressions-other-mixes.txt`.
