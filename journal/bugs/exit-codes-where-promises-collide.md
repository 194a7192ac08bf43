# Where two promises about exit codes collide, one is broken

**How it showed.** A node that had had SIGTERM exited with 1: the ledger was away until its deadline, or it had been counted as lost. A node that had been named `sick` exited with 0: it had also been asked back, and was released.
One that had been lost, and was joining again, answered SIGTERM with 0 and had no `released` event.

**Cause.** A node is promised to exit with 0 after SIGTERM, with 0 when it is released and only then, and with an error when it is sick. In these cases no code can keep all three.

**Still open.** No fix is possible. The code says whether the job let the node go, and the last line on standard error says why. Nothing is lost. To find sick machines, read the `sick` events and not the codes.

**Test.** `test_a_leaver_exits_with_0_without_the_ledger` in `tests/known/test_breaches.py`, which is expected to fail.
