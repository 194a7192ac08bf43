# Two nodes that fall sick together fail the job

**How it showed.** In the check of the promises, one node ran out of memory while a kernel crashed on another. In four rounds of five the job ended as `failed`, saying that the program was at fault, though four healthy nodes were left.

**Cause.** Any second failure near the same superstep counted as the second try of the first, even if it was on another tile or of another kind.

**Fix.** The program is blamed once the same call, on the same tile and in the same superstep, has failed on a second node. A scheme that blows up fails on each node on a tile of its own,
so it is also blamed if more than two nodes have failed at once, and they are more than those that are left, or more than eight (one in twenty in a large job).
Before a second node is put out, the others have 2 s to report. The last copy of a saved tile stays, as ever.

**Test.** `Trial.TwoNodesThatFallSickTogetherDoNotFailTheJob`, `NorDoTwoOfThreeThatHoldEachOthersCopies`, and `SoDoesACrashOnEveryNodeAtOnce`.

**Cost.** A program that crashes on several tiles, on a minority of the nodes, can cost each of those nodes before the job stops. One bad tile still costs two at most.
