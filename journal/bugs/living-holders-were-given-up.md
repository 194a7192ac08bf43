# A save was given up though its holders lived

**How it showed.** Found by an independent tester who held a record of clients' requests against every promise. A firewall or a partition hid both holders of a tile for over two minutes, and the job went back to step 0.

**Cause.** The wait for holders was bounded by a clock, and nothing looked for other signs of life.

**Fix.** Nodes that are out of touch write beacons to JOB, and a recovery waits for as long as living holders would make the save whole. The record says so, and leavers among them stay.

**Test.** `LongPartition.*`, and `Exits.ALeaverThatCannotComeBackIsWaitedForUntilItCan`.

**Cost.** The job stands, and its leavers are late, until the network is mended, the holders are killed, or [their save is in JOB](a-lasting-partition-stopped-the-job-for-good.md). A smaller side that has the whole save does not take the job over.

**Wrong guesses.** An independent tester of the core found two holes in the first fix. Holders that had been asked for exited after three minutes. And those whose parent and neighbours were on their own side noticed nothing, so heartbeats now say whether they come all the way from the coordinator.
