# A late coordinator left before it had logged its checkpoint

**How it showed.** In the simulator, leavers had waited past their deadline for a full disk. The checkpoint was then written, but the history had no `checkpoint` event, and the others had to elect a new coordinator.

**Cause.** A leaver that is overdue exits by itself as soon as the disk has its copies. The coordinator knows that before it has told anyone.

**Fix.** A leaver that has had to stay waits one second more, in which the job usually releases it. It then also exits with 0.

**Test.** `Ladder.ACoordinatorThatHadToStayIsReleasedInTheEnd`, of whose six timings one failed before.

**Cost.** Up to a second, for a leaver that is late already.
