# A recovery waits for a node that was lost long before

**How it showed.** A node was counted as lost over a bad link, joined again, and was released at a suspension. The job was resumed, all its new nodes were killed, and it was amended and resumed again.
It then stood for 95 s, and warned that the old node "may have the only copies of the last save". That node had exited before the save was made.

**Cause.** A node that falls silent [is awaited](a-majority-gave-up-the-save.md) for up to 120 s from its loss. It seems that this is not called off when the job has recovered without it, so the next recovery that lacks the save waits out the rest.

**Still open.** It was found too late, and no fix was tried. The likely one is to end every such wait once the job has made a newer save, or has been suspended. Nothing is lost, and the job goes on by itself.

**Test.** `test_a_resume_waits_for_no_node_that_has_exited` in `tests/known/test_rounds.py`, which is expected to fail. The round showed it three times of three.
