# A job waited for good once about half of its nodes were sick

**How it showed.** In the simulator, kernels hung on four nodes of six, or on a third node of four after two had been set aside. The job warned, and waited without end beside healthy nodes.
When two of four hung together, the second was set aside only after six minutes. And a job of two nodes, one with a hung mount, never got through its last audit.

**Cause.** No more than half of the nodes may be retired, and nodes that were set aside counted against that for as long as the superstep lasted. A node that was already on trial was counted twice, which made two look like too many.
In the last audit no machine judged its own specimen unless it was the only one, though the other could not read it.

**Fix.** If a working node is well, and no long call has returned for ten minutes and for three quarters of its time, the nodes that hang are set aside, however many they are. Those past the bound are not named as sick.
They must also have taken four times as long as any call that has returned in that superstep. At first they need not, and sound kernels of a quarter of an hour cost three nodes of four, once the fourth had run out of tiles.
A node on trial is counted once. At the end, a machine judges its own specimen if no other can for two minutes, in which the other mounts are tried again and again. At first it did so at once, and a wrong machine passed while a sound judge's mount hung for ten seconds.

**Test.** `Trial.AJobGoesOnThoughMostOfItsNodesHangAtOnce`, `SoDoesOneInWhichANodeHangsAfterHalfWereSetAside`, `SoAreThoseThatTakeNoLongerThanOnesThatHaveReturned`, `Dispute.NorDoesTheOnlyOtherJudge` and `AWrongMachineDoesNotJudgeItselfWhileAnotherIsBrieflyUnable`.

**Cost.** A sound program whose kernel suddenly takes over ten minutes, on most nodes but not all, is rolled back, and the rest compute that superstep.
A machine that judges its own specimen shows a fault that has passed, but not one that lasts, and such a job ends two minutes late.
