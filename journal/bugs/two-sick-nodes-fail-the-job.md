# Two nodes that fall sick together fail the job

**How it showed.** In the check of the promises, one node ran out of memory while a kernel crashed on another. In four rounds of five the job ended as `failed`, saying that the program was at fault, though four healthy nodes were left.

**Cause.** Any second failure near the same superstep counts as the second try of the first, even if it is on another tile or of another kind.

**Still open.** There was no time to try a fix. It would be to blame the program only once the same tile has failed on a second node.
Nothing is lost: the last save is written first, and the job goes on from it when it is resumed.

**Test.** `OpenBugs.TwoNodesThatFallSickTogetherDoNotFailTheJob`, which is expected to fail.
