# A joining node that was cut off left a moment after its deadline

**How it showed.** Found by the promise check. A node had asked to join, its packets were dropped, and it got SIGTERM. It exited 10 to 80 ms after its deadline.

**Cause.** It gave up a second before the deadline, and then spent that second trying to send its request.

**Fix.** It exits without sending what is left.

**Test.** `test_a_joining_node_that_is_cut_off_goes_on_time`. It is in `tests/known`, and not in CI, since a busy machine blurs that one second.
