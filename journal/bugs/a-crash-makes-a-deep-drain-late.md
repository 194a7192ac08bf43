# A crash in a deep drain can make leavers late

**How it showed.** [On 256 machines](../256-machines.md), 200 were asked back, and a survivor was killed 20 s later. The last leaver went after 129 s. The job warned, and kept both copies of its save.

**Cause.** The rollback throws away the seeds that have crossed, so the drain begins again. It had little time in hand: survivors took in only 65% of what their links carry, and we do not know why.
The shared disk was too slow to take the save instead. And [for no known reason](../256-machines.md#where-a-releases-time-went), all but two leavers waited until their last 15 s.

**Still open.** Give more notice, or take fewer nodes at a time.

**Test.** `test_200_of_256_nodes_go_in_time_though_a_node_crashes`, in `tests/known`, is expected to fail. It takes the 65% as given.
