# A save can be reported while a damaged copy is being found out

**Still open.** Found by the simulator, in one of the 10,000 seeds that CI runs.

**How it shows.** `saved` reaches the history when one tile has only one sound copy. The job warns 2 ms after reporting it, and saves again. Nothing is lost, unless the other holder dies first.

**Cause.** A scratch disk silently damaged a spilled field that never changes. The next save shared that copy without reading it, and the scrubber had not come to it. The checkpoint of the same step did read it, just after the node had said that it held everything.
The coordinator reported the save on that word, before the correction reached it.

**Not tried.** Each save could read back every spilled copy that it shares. That would narrow the gap and not close it, since the disk can damage the copy a moment later.

**Test.** Seed 7443, in `tests/sim/known-failures.txt`.
