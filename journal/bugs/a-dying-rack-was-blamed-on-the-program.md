# The loss of one rack or host was blamed on the program

Found by an independent tester of the promises, in two ways, on real processes. The save was kept, but somebody had to resume the job.

**How it showed.** The nine nodes of one rack were killed a second apart, within one superstep. At the eighth the job failed: "a kernel may be getting its process killed".
And when a host of ten nodes lost its scratch files, the job failed with "9 nodes have failed of late, so the program is at fault".

**Cause.** Both rules counted nodes, though a host or a rack is one fault.

**Fix.** A loss in the same host or rack as the first is not another setback, if the layout kept copies outside that place and the job went on from them. A deadly tile has then left that place.
A node that joined later does count, since it may have been given that tile again, and the job would never stop. The record's `Setbacks` has three more fields.
Calls that fail on one host only do not blame the program by their number, while as many other nodes are well. The second try on another host decides.

**Not done.** To count by tile would also excuse eight losses in unrelated places. But a program with many deadly tiles could then kill seven nodes for each.

**A wrong guess.** The first version asked the draft how the job had been restored. A new term's draft has no restore, so a rack with the coordinator in it still failed the job.

**A regression,** found by a second reader on real processes. Balancing moved a deadly tile back to its host during each replay, so no death counted, and all nodes died with no checkpoint.
A loss is now excused only while the job has the layout and the save of its recovery. `Setbacks.DeathsOnOneHostCountIfTilesHaveMovedBetweenThem` fails without that.

**Test.** `Setbacks`, in `tests/scripted`.
