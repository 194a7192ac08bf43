# A newcomer that loses large packets towards one rack joins again and again

**Still open.** An independent tester found it, who checked a record of requests against each promise.

**How it shows.** One trunk lacks jumbo frames, and it is not on the way to the coordinator. The newcomer joins, spoils a grow, is put out, and joins again: eight times in 200 s. No event names the MTU. Once, beside a release, it cost two rollbacks.

**Cause.** `find_mtu_fault()` tries other members only if the path to the coordinator is suspect, and one path that works clears the machine.

**Not tried.** To test one member of each rack at every join. Hundreds of newcomers would then ask the coordinator for its status at once. And one member's bad port would make every sound newcomer exit.

**Test.** `test_a_newcomer_that_loses_large_packets_to_one_member_is_named`, in `tests/known/test_lost_contact.py`.
