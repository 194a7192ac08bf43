# The history trusted a second fsync, and output was lost

**How it showed.** The device under the job's folder failed writes for three seconds. The job warned once and finished. After a remount, 120 of its 1,000 lines of output were gone.

**Cause.** When a sync fails, Linux keeps the bytes in its cache but counts them as written. They read back well, and the next sync succeeds without writing them.

**Fix.** The writer keeps all that it has not synced, and after any failure writes that again, in the same place, before it syncs. A successor cannot know whether its predecessor died
just after such a failure, so it has the system write the end of that file again too.

**Test.** `History.WhatAFailedSyncGaveUpIsWrittenAgain` and `History.WhatADeadWritersFailedSyncGaveUpIsWrittenByItsSuccessor`.

**Cost.** A sync at least once in each megabyte of history, and about a megabyte written again at each change of coordinator on a local disk.
