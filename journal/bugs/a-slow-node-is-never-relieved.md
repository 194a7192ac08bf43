# A node that is ten times as slow is never relieved

**Still open,** and it has no test here yet.

With supersteps of 1.5 s, balancing begins and does not commit, and there is no warning. The plan also gives tiles to the slow node, as `limit_overlap()` allows, and it has no time for their shadows.

**Way out.** Release that node.

**Not tried.** To give no tile to a node that is already slower than the plan's superstep.
