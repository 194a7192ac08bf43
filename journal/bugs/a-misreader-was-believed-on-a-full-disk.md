# On a full disk, a node that misread was believed

**How it showed.** In the simulator, one node's mount flipped bits as it read, while the disk was full. The job gave up a sound snapshot as damaged.
If it was the only node, the job stopped, said that no checkpoint verified, and offered to start again from step 0.

**Cause.** A node that finds damage tests its own reading, with a small file that it writes. If the disk refused that file, the node passed. One that assembles a snapshot took no such test at all.

**Fix.** Damage to a snapshot counts only once its finder has passed the test, so the snapshot waits for room.
A coordinator that cannot take the test stops the job saying so, and does not offer a fresh start. At first that held only for a lone node, but two can misread as well as one.

**Test.** `Snapshots.NodesThatMisreadOnAFullDiskGiveNoneUp` and `Checkpoints.ALoneNodeThatMisreadsOnAFullDiskDoesNotAdviseAFreshStart`, with `NorDoSeveral`.

**Cost.** A snapshot that really is damaged is given up only once the disk has room.
