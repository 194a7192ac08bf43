# After a few sick nodes, one more fails the job

**How it showed.** In a job of four nodes, kernels crashed on one node at a time, and each was replaced. So the job always had three healthy nodes.
At the ninth such crash in ten minutes, or sooner if they outran the replacements, it ended as `failed`, saying that it had "no node to spare for a second try". Killing the same nodes would only have cost rollbacks.

**Cause.** A job may retire only so many nodes in a row, so that a faulty program cannot use up a cluster. A node that has crashed counts against that allowance,
though it is gone either way. When none is left, the next crash is blamed on the program without a second try.

**Still open.** There was no time to try a fix. It would be to fail only once a second node has failed the same kernel.
Nothing is lost: the last save is written first, and the job goes on from it when it is resumed.

**Test.** `OpenBugs.SickNodesThatAreReplacedOneByOneNeverFailTheJob`, which is expected to fail.
