# A coordinator with a failing disk holds a suspension if all other nodes are leaving

**How it showed.** The coordinator's writes failed, and every other node was asked back. The job decided to suspend, and stood for 90 s. Two healthy nodes joined meanwhile, yet it suspended as not fitting.

**Cause.** Only a coordinator publishes a checkpoint. This one handed its role neither to a leaver nor to a newcomer, and not at all once the job was ending.
If the job could not spare it, or had retired it for something else, it kept the role for good.

**Fix.** The record marks a node that a trial has shown cannot write, whether or not it is retired. A coordinator with that mark hands over. While the job computes nothing
(it is ending, recovering, or writing its save) any unmarked node will do, a leaver or a newcomer too, and no marked one. That costs no rollback.

**Test.** `SickCoordinator` in `tests/scripted/copies_test.cpp`, and the seeds in `tests/sim/regressions-other-mixes.txt`.

**Cost.** Two new fields, `Member.cannot_write` and `Succession.next_cursor`. A suspension that has been decided is still not taken back when nodes come, but is now over in seconds.
