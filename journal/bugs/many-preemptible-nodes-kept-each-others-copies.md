# Many preemptible nodes kept each other's copies, though the others had room

**How it showed.** An independent tester of the core found it, with two stable nodes and ten preemptible ones. One preemption went back to step 0.

**Cause.** A stable node kept at most 4.5 even shares, whatever its memory. The manual names only room as the bound.

**Fix.** Only memory bounds it.

**Cost.** A save takes as long as the stable nodes need to receive it: five times an even one in that job.

**Test.** `Keepers.PreemptibleNodesAreKeptOnOthersUpToAPoint`, whose last case used to require the bug. It now has too little memory.
