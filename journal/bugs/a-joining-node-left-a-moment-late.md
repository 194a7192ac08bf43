# A joining node that was cut off left a moment after its deadline

**How it showed.** Found by the promise check. A node had asked to join, its packets were dropped, and it got SIGTERM. It exited 10 to 80 ms after its deadline.

**Cause.** It gave up a second before the deadline, and then spent that second trying to send its request.

**Fix.** It exits without sending what is left.

**Test.** `promise_check.py --scenes firewall --seed 1300009`. None in CI, since a busy machine blurs that one second.
