# A node that is lost while its kernel hangs is never named, and stays

**How it showed.** A kernel hung on one node. Before the kernel timeout, a bad link got that node counted as lost. It was never named `sick`, did not join again, and was still there after 142 s.

**Cause.** It says that it is joining again, and does so only once the kernel returns. The job no longer watches it, as it is not a member.

**Still open.** It was found too late to try a fix. That would be for such a node to exit once its kernel has outlasted the timeout.
The job goes on without it, and nothing is lost. End a process whose node `bellows status` no longer lists.

**Test.** `test_a_node_that_is_lost_while_its_kernel_hangs_exits` in `tests/known/test_breaches.py`, which is expected to fail.
