# An extra waited for keepers that had dropped the cut

**How it showed.** `test_a_working_node_falls_sick[hung_mount-follower]` failed once. After one node's mount had hung, there was no checkpoint for the 250 s that the test lasted, though that node had gone after 110 s. Saves went on.

**Cause.** The node's part was handed to an extra while the checkpoint's cut was still the kept one, so the extra was told to fetch the tiles from their keepers. The next save then replaced that cut, and the keepers dropped it.
The extra asked them in vain, and only the limit of five minutes on a fetch would have ended that. It takes a writer that is known to hang as the checkpoint begins, so only the second checkpoint after the fault can meet it.

**Fix.** A fetch is withdrawn once a source has no reason left to hold the tiles. They are then handed over again, from their writer.

**Test.** `LateExtra.ItDoesNotWaitForKeepersThatHaveDroppedTheCut`, in `tests/scripted/checkpoints_test.cpp`. Of 60 disk latencies, 18 failed before the fix and none after.
