# Of two nodes, a coordinator that has set itself aside is waited for as if it were cut off

**How it showed.** Found by a test that tried to break the fixes to audits. Two healthy nodes had a first superstep of 12 s, and `--kernel-timeout 4`. In most runs the job stood for about 130 s,
and warned that a node "reaches no more than half of the job's nodes". It then went back to the start, and finished with the right digest.

**Cause.** The coordinator sets itself aside for its long kernel, and asks to join again as a newcomer. Its old self answers no more, but its process lives, so nothing proves that it is gone.
Its successor has no majority, and [waits for the last copy of the save](a-majority-gave-up-the-save.md), even if there is no save yet.

**Fix.** Of two working nodes, each has a copy of every saved tile. So a node that has no copy, and has heard of no save, does not wait for a partner that was set aside. If there is a save, it has all of that itself.
Nor is a node waited for that worked alone and has kept no save. Real jobs came to that case when the kernel was long on the second node too.

**Test.** `Trial.NobodyWaitsForACoordinatorThatHasSetItselfAside` and `NorIfItWorkedAlone`. The coordinator returns there under its name from another machine, since a simulated node would report its old self as dead.
