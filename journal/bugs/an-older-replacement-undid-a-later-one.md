# An older replacement could undo a later one

**How it showed.** Two independent testers found it in turn, in [the rule that counts drafts once](../drafts-count-once.md). The loop asks twice to replace one file, and helpers write both. If the first helper is slow, the job ends with the older version. No fault is needed.

**Cause.** Each draft is handed in as soon as it is closed. The first mend dropped an overtaken draft only while a helper still had it, and only when it was closed. So it missed a helper that had been joined, and a replay in which both were closed at once.

**Fix.** One rule, whichever thread writes: once a replacement is handed in, earlier ones of that name never will be. The history is told so at once.

**Cost.** A loop that means the earlier draft to count last must now ask for it again.

**Test.** `Door.AnEarlierReplacementIsGivenUpAsALaterOneIsHandedIn`, and `Door.AHelpersReplacementDoesNotUndoALaterOne`.
