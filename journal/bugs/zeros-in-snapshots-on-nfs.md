# On NFS, snapshots were published with zeros in them

**How it showed.** With no fault at all, 3 of 7 snapshots on a real NFS mount had runs of zeros, and were reported whole. Exports use the same writer.

**Cause.** Several nodes write their shares into one file, which began only as long as its header. A Linux client that writes beyond the end of a file,
as it knows it, fills the rest of that page with zeros and sends the whole page, over the cells that its neighbour has written and read back.

**Fix.** The file is given its full length before anything is written in it. Each laying out also has a name of its own, so that a client that
remembers an earlier file by that name cannot write its share into the wrong one.

**Test.** `Assembler.WritersOnNfsLeaveEachOthersCellsAlone`, on a disk in memory that treats pages as that client does. The mend also [held on a real NFS server](../nfs.md).
