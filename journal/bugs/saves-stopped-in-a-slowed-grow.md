# Saves stopped while a grow was slowed for the kernels' sake

**How it showed.** In the simulator, two nodes with no idle core and supersteps of 24 s were granted two more. No save was finished for over five minutes, where three are the most that should be at risk.
Of 300 such grows the worst went for 439 s without one. Before transfers were bounded, the worst was 92 s.

**Cause.** [The bound on what a resize takes from the kernels](moving-bytes-stalls-supersteps.md) held back the copies of a save as well as the grow's tiles. A drain's deadline ends that in time, but a grow has none.

**Fix.** Once a save is overdue, which is when 90 s of work are at risk, only the grow's own tiles are held back. The worst of the 300 is now 106 s.

**Test.** `Transfers.SavesGoOnThroughAGrowThatIsSlowedForTheKernels`, in `tests/scripted/transfers_test.cpp`.

**Cost.** That save can lengthen a superstep of the grow by more than the stall budget, as [it can one at rest](../../docs/limits.md), and no warning says so.
