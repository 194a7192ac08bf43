# After a few sick nodes, one more fails the job

**How it showed.** In a job of four nodes, kernels crashed on one node at a time, and each was replaced. So the job always had three healthy nodes.
At the ninth such crash in ten minutes, or sooner if they outran the replacements, it ended as `failed`, saying that it had "no node to spare for a second try". Killing the same nodes would only have cost rollbacks.

**Cause.** A job may retire only so many nodes in a row, so that a faulty program cannot use up a cluster. A node that had crashed counted against that allowance,
though it was gone either way. When none was left, the next crash was blamed on the program without a second try.

**Fix.** A call that has failed always gets its second try, if there is another node. Past the allowance its node is only `lost`, with a `fault` event, and is not named `sick`, so no more machines are blamed than before.
A program that crashes at random is still stopped: when crashes have taken more than three nodes that nothing has replaced, and those are more than are left, or more than eight (one in twenty in a large job).

**Test.** `Trial.SickNodesThatAreReplacedOneByOneNeverFailTheJob` and `AProgramThatCrashesAtRandomDoesNotEatTheJob`.

**Cost.** Three new fields in `Retirement`. While a scheduler replaces every node, a program that crashes at random goes on, with a rollback for each crash.
