# If kernels crash on most nodes, the job blames the program

**How it showed.** On real processes, four nodes of six failed within eight seconds, each for a reason of its own. The job wrote its last save and stopped, saying that the program was at fault.
Nothing is lost, but somebody has to resume it.

**Cause.** From inside, that is just what a scheme that blows up looks like, or a program that crashes at random: calls fail on many nodes, each on a tile of its own.

**Still open.** Only a second try on the last healthy nodes could tell the two apart. If the program is at fault, that try costs those nodes too, and a poisoned tile is promised to cost two processes at most.
`Trial.AProgramThatCrashesAtRandomDoesNotEatTheJob` shows the job the same crashes, and asks it to stop. So no rule that goes by the crashes alone can do right by both. Kernels that hang on most nodes [no longer hold the job](many-sick-nodes-stop-the-job.md).

**Test.** `TrialExpectedToFail.AJobGoesOnThoughMostOfItsNodesCrashAtOnce`.
