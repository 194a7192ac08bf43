# Two hung kernels counted as "most nodes" for good, if the job was small for a moment

**How it showed.** Found by the check of the promises. Kernels hung on two nodes of four, a third died, and five healthy nodes joined. The job stood still, in 2 runs of 3, and would have for ten minutes. Nothing was lost.

**Cause.** A kernel that is long on most nodes is taken to be the program's doing, and is waited for. For a moment two of three were most, and that verdict was never looked at again.

**Fix.** A node that has been lost since still counts among those that ran the superstep. And if calls are waited for only because the job has no node to spare, that ends when it has.

**Test.** `Trial.TwoHangsDoNotCountAsManyOnceTheJobHasNodesToSpareAgain`. `Trial.KernelsThatAreLongEverywhereAreWaitedForThoughMoreNodesJoin` guards the other side.

**Cost.** None.
