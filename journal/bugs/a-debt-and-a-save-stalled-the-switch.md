# In a shrink, a debt and a save together stalled the first superstep at the new size

**How it showed.** Found by a benchmark. Four nodes of 2 GiB with no idle core became two. The first superstep on two stalled for 2.25 to 2.32 s in three runs of three, with no fault and no warning.

**Cause.** At the switch, a survivor may still owe up to 1 s of computing on the tiles that it takes over. Apart from that, the drain's save could take 0.9 s from its kernels, and a little more for transfers under way. Neither bound knew of the other.

**Fix.** In that superstep, what a node owes is taken off what its transfers may cost.

**Test.** `Transfers.ADrainsSaveLeavesTimeForTheDebtAtTheSwitch`.

**Cost.** That benchmark now stalls for 1.3 to 1.6 s, and its release takes 18 to 19 s, where it took 17 to 21. In the simulator a release takes up to 3.5 s longer. A deadline that is at risk still comes first.
