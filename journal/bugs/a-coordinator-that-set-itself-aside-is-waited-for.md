# Of two nodes, a coordinator that has set itself aside is waited for as if it were cut off

**How it showed.** Found by a tester who tried to break the fixes to audits. Two healthy nodes had a first superstep of 12 s, and `--kernel-timeout 4`. In most runs the job stood for about 130 s,
and warned that a node "reaches no more than half of the job's nodes". It then went back to the start, and finished with the right digest.

**Cause.** The coordinator sets itself aside for its long kernel, and asks to join again as a newcomer. Its old self answers no more, but its process lives, so nothing proves that it is gone.
Its successor has no majority, and [waits for the last copy of the save](a-majority-gave-up-the-save.md), even if there is no save yet.

**Still open.** It was found late, and no fix was tried. The job should not wait for a member that it has set aside and whose name asks to join, nor for a save that does not exist. Until then, set `--kernel-timeout` above your longest kernel.

**Test.** `TrialExpectedToFail.NobodyWaitsForACoordinatorThatHasSetItselfAside`. The coordinator returns there under its name from another machine, since a simulated node would report its old self as dead.
