# The coordinator aborted when a checkpoint began on a save that was being withdrawn

Found by the simulator, in one of 100,000 [fresh seeds](../fresh-seeds.md): 1000621030.

**How it showed.** During a drain, with no fault at that moment, the coordinator stopped on a broken invariant of the reconciler.

**Cause.** Three rules met in one pass. A checkpoint chose the cut of the save under way. The drain withdrew that save, and left its cut to the checkpoint. The owners had pinned it already, so the last rule dropped it as done, before the checkpoint had begun on it.

**Fix.** A cut stays a goal in the pass that begins its checkpoint.

**Test.** A row of `Reconciler.DecidesAsItsTableSays`, and `sim_fresh_1000621030`. The reconciler's 200,000 random scenes had missed it, since none had a save of the present step. They now draw one. All three abort without the fix.
