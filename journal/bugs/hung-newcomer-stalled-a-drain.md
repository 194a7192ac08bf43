# A newcomer whose kernel hung held the whole job still

**How it showed.** Both nodes of a job were asked for just after a third had joined, and its first kernel hung. The healthy nodes then stood at a boundary for 29 s,
unannounced, with nearly all their time left.

**Cause.** A shadow that has not been timed yet is priced by how this node compares with the owners. That comparison included the kernel that was still running,
so the newcomer's load grew with the clock. A drain goes at the pace of a receiver that it cannot do without, so the boundary receded as fast as time passed.

**Fix.** Only kernels that have ended may raise a load. One that is still running still marks the node as slow.

**Test.** `Trial.ANewcomerThatHangsDoesNotHoldUpTheDrainThatNeedsIt`.
