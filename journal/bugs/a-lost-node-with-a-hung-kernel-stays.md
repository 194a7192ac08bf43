# A node that was lost while its kernel hung was never named, and stayed

**How it showed.** A kernel hung on one node. Before the kernel timeout, a bad link got that node counted as lost. It was never named `sick`, did not join again, and was still there after 142 s.

**Cause.** It joins again only once the kernel returns, and waited an hour for that. The job no longer watched it, as it was not a member.

**Fix.** Such a node goes on timing the kernel. Once that has outlasted the kernel timeout, and the history shows that the others have got through the same superstep, it tells the coordinator, is named `sick`, and exits with an error.
A kernel that is long on every node is still waited for.

**Test.** `test_a_node_that_is_lost_while_its_kernel_hangs_is_named_and_exits` in `tests/e2e/test_program_faults.py`.

**Cost.** `Request.Unfit` has a new field.
