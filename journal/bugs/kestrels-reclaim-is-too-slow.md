# At the rates measured, 200 of Kestrel's 256 nodes cannot be drained in 120 s

**How it showed.** Each of the 56 survivors must receive its new share twice: once to compute it, and once as the second copy of a save. At 25 Gbit/s that takes 77 s.
But a deep reclaim was measured at 6.4 to 9.9 Gbit/s a node, at which it needs 165 to 254 s. This is a projection, and has not been run at full size.

**Cause.** A node's processors limit it before its link does. [Bytes have been made cheaper](../cheap-bytes.md), and the rate is still 8 to 10 Gbit/s, or 4.8 if saved copies must spill.
[The job's own supersteps take the cores and the memory bus, and the pacing lets them](../the-reclaims-ceiling.md).

[A pause for fresh memory](../a-drains-pause.md) has since been shortened, but [the rate is no higher](../against-7a1920bd.md). At 17 Gbit/s the simulator is in time.

[A drain now goes first](../a-drain-goes-first.md), and takes in 10.9 to 13.5 Gbit/s, pauses included. The simulator is in time on links of 15.5 Gbit/s, and not on 14.5.

[With every lane at work](../every-lane-at-work.md) it takes in 13.9 to 17.9 Gbit/s, which projects to 85 to 110 s. But the simulator takes that for the link's rate and adds its own pauses, and is late even at 16.1.

**Still open.** In the simulator, at 13.9 Gbit/s, which was the worst run of that scene on a quiet machine, the survivors do not have both copies by the deadline. The leavers then go only if the save is on disk, and [otherwise stay](a-deadline-took-the-second-copy.md).
Measure your rate with `./run bench bulk`, and ask `bellows estimate` how many nodes can go at once.

**Test.** `tests/known/test_kestrel.py`, which is expected to fail.
