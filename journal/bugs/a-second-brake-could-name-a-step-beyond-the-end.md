# A second brake could name a superstep beyond a cut stretch's end

Found by an independent tester of the core, by reading [the change that lets a wavefront stop](a-skewed-stretch-holds-the-job.md). It has not been seen in a run.

**Cause.** A thread checks that a level is within the sweep, and then enters it. If it slept between the two while the stretch was braked and cut, it entered a level beyond the new end. It computed nothing there.
But if a new coordinator then braked the same stretch, the node named that level as its reach, and failed a check when the brake ended.

**Fix.** The reach is never beyond the sweep's end.

**Test.** None: no test can hold a thread between those two instructions.
