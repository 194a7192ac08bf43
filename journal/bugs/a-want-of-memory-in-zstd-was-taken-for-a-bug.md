# A want of memory in the compressor was taken for a bug, or for damage

**How it showed.** A coordinator whose allocations were failing broke an invariant, and the history said that a thread had crashed. It should have said that the node ran out of memory.

**Cause.** Any error of the compression library was taken for a bug when packing, and for damaged bytes when unpacking.

**Fix.** Its want of memory is now reported as any other is.

**Test.** `Compress.AWantOfMemoryIsNotTakenForABug`. It first came twice in the promise check's `sickending` and `sicksmall` scenes.
