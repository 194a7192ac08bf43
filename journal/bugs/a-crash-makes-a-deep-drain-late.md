# A crash in a deep drain can make leavers late

**How it showed.** [On 256 machines](../256-machines.md), 200 were asked back, and a survivor was killed 20 s later. The last leaver went after 129 s. The job warned, and kept both copies of its save.

**Cause.** The rollback throws away the seeds that have crossed, so the drain begins again. It had little time in hand: survivors took in only 65% of what their links carry, and we do not know why.
The shared disk was too slow to take the save instead. And all but two leavers waited until their last 15 s, for a checkpoint that had become needless. That part is mended.

**Now.** On paced processes with Kestrel's ratio of state to link, 25 of 32 went in 95 s with a crash after 15 s, and in 90 s with one after 35 s. Both left two copies.
The simulator gives 87 to 107 s for crashes after 20 to 65 s. The worst moment is just before the drain's save, since the survivors then need another 72 s: with skewed costs, a crash after 50 s sent the last leavers off at their deadline, with the save on disk.

Seeds now outlive the rollback if [the cut is early](../the-early-cut.md), which needs supersteps of seconds.

**Still open** on links that carry only 65% of that. The survivors then need 95 s after the crash, for bytes that they must have. Give more notice, or take fewer nodes at a time.

**Tried.** On the 256 machines most links stood idle while the slowest survivors got their seeds. So the drain's cut was begun once 90% or 75% of the seeds had crossed. In the simulator the release then took 113 and 117 s, not 111, and stalled for 12 and 42 s.
A node whose seed comes after the cut must fetch that tile twice, and it is the slowest already.

**Test.** `test_200_of_256_nodes_go_in_time_though_a_node_crashes`, in `tests/known`, is expected to fail. It takes the 65% as given.
