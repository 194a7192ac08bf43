# One hung thread ended all saves, and nobody was named

**How it showed.** On one node the thread that copies and hashes tiles hung, while its kernels and heartbeats went on. The job ran 944 supersteps with no save and no
checkpoint, and a healthy leaver was held. After one loss the recovery stood still for good.

**Cause.** Only the program's own calls were timed. And a restore began with a task on that same thread.

**Fix.** Every task that copies, pins, plans or restores is timed by the protocol's thread. One that takes 20 s, or two failure timeouts, and a second more for each 4 MB of a tile,
is reported as a fault of its node, which is retired. A plan gets 300 s. A pause of the whole process does not count, nor does a wait for the scratch disk, which has its own limit.
If most nodes report it at once, the job first waits a minute. A restore now needs only the compute threads.

**Test.** `Stuck` in `tests/scripted/copies_test.cpp`, and `bellows-sim --stuck-copies`.

**Cost.** A node on which one such task really takes that long costs a rollback.
