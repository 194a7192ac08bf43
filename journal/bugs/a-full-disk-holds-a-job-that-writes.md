# A full disk holds a job that prints much or takes snapshots

**Still open.** Found by a reader who held the manual's pages against each other. Nothing is lost.

**How it shows.** A job is promised to go on while JOB is full. It stands still once 8 MiB of output are waiting, or its snapshots cannot be written. With snapshots it then suspends, after 2 to 60 minutes.

**Cause.** No line and no snapshot may be dropped, and the memory in which they wait is bounded.

**Why it stays.** A job that goes on writing fills any bound, so one of the promises has to give. [Giving up snapshots](snapshots-given-up-for-a-leaver.md) was itself a bug. Keeping them on scratch disks would put the wait off, and was not tried.

**What to do.** Make room, and resume the job if it has suspended.

**Tests.** The first two of `tests/scripted/holdups_test.cpp` are expected to fail. The third shows that a leaver still goes on time.
