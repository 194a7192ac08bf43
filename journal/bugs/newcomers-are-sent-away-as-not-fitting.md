# A job that has decided to suspend does not notice new nodes

**Still open.** Found by an independent tester of the promises, on real processes.

**How it shows.** All four nodes are asked back, and four new ones join a second later, before the job has stopped. It suspends all the same, as "it does not fit on the nodes that remain", and releases the newcomers too. Nothing is lost, but somebody must resume it.

**Cause.** `Planning::planned` suspends at the first drain that cannot be planned, and nothing takes that back when nodes join.

**Not tried.** To call a suspension off would have to leave the leavers time for a drain, and for a second suspension if that fails. And an operator's own request to suspend, made meanwhile, is not recorded apart from it.

**Test.** `LateNews.NodesThatJoinBeforeAJobHasStoppedForWantOfThemKeepItGoing`, which is expected to fail.
