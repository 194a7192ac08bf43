# `suspend` never returned while a job waited for nodes

**How it showed.** A suspended job was resumed, and too few nodes had come to hold it. `bellows suspend` then waited for ever, and those nodes were never let go.

**Cause.** Only a job that was running acted on the request.

**Fix.** A job that is waiting for nodes has nothing to write, so it is suspended at once.

**Test.** `Stops.OneIsNotHeldUpByAWaitForNodes`.
