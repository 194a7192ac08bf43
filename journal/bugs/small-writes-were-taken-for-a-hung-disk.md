# A snapshot of many small writes was taken for a hung disk

**How it showed.** On a slow [NFS server](../nfs.md) that answered all the time, drafts of snapshots were thrown away and begun again, while the job waited for them.

**Cause.** A node writes its share in calls of 32 MiB, and a call that lasts two failure timeouts is said to hang. With small tiles one call had a thousand writes, each of several round trips.

**Fix.** A write counts for at least 256 KiB, so a call has at most 128 of a field's. It may now end in the middle of a row of tiles.

**Test.** `Assembler.ManySmallWritesAreSpreadOverCalls`.
