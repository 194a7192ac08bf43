# One small node left both copies of a tile in another rack

Found by an independent tester of the promises, on real processes.

**How it showed.** Kestrel ran in racks of five and four hosts, and one of the four had little memory. The rack of five was killed, and the job went back to its start. A warning had said that the other racks lacked memory, though any roomy node there could have kept it all.

**Cause.** As [with preemptible nodes](one-small-node-leaves-copies-preemptible.md), every keeper had to have room for an even share, or the rule was given up.

**Fix.** Their room is added up, and copies are steered away from a node that is full. No keeper is counted for more than 4.5 even shares, as before.

**Cost.** The roomy nodes keep more, so such a job's saves take longer.

**Test.** `Keepers.OneSmallNodeDoesNotLeaveAnotherRackToKeepItself`.

**A regression,** found by a second reader. The first fix counted a small node's memory to the last byte, and it was dealt up to a third more. With a full scratch disk it was then retired.
Now only 0.6 of it counts. `Keepers.NorIsItFilledPastItsMemoryForTheSakeOfRacks` shows that.
