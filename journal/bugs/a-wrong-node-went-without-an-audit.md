# A wrong node left, threw, halted or worked alone, and its results were never checked

**How it showed.** In the simulator and on real processes, a node that computed wrongly for good left its results in a save. They were taken for good ones if it

- left by [a shortcut](shortcut-let-wrong-nodes-through.md), with no tile left to compare;
- was put out for a kernel that threw;
- was in a job that halted before its first audit, or within 20 s of a deadline;
- or was the job's only node, and others resumed the job. That one was found by the check of the promises.

**Cause.** Each node keeps a sample of its work, and another node computes that again in an audit. In these cases no audit came, and the sample went with the node.

**Fix.** Such a node *checks itself*. It computes its sample again, which shows whether it has turned wrong since it took it. And it leaves the sample on disk, so that another machine
can show whether it was wrong already. The job cannot finish before that has been done, and a halt has it done at once. A node that is alone puts its first sample on disk straight away.
A halt is also in doubt if the difference was seen just before it began. [Some cases stand](wrong-node-that-no-audit-meets.md).

**Test.** In `Dispute`: `AWrongLeaverIsCaughtThoughItsTilesHaveNothingLeftToCompare`, `ANodeThatHasTurnedWrongIsCaughtBeforeItIsPutOutForOneKernelThatThrows`, `AWrongNodeIsCaughtByAHaltBeforeTheFirstAudit`,
`ANodeThatHasTurnedWrongIsCaughtByAHaltNearADeadline` and `SoIsOneThatWasAloneFromTheStart`. On real processes: `test_a_halt_before_any_audit_has_the_nodes_judge_one_another` and
`test_those_who_resume_a_job_judge_the_one_node_that_it_had`.

**Cost.** Such a leaver, a second try after a throw, a halt and a lone node's suspension wait for one kernel and the writing of one tile: at most 2 s and twice that kernel's time, and never
within 3 s of a deadline. A halt may take up to 3 s. A lone node keeps and writes one more tile, and computes one more kernel at the end; its `amend` runs the earlier program once.
If a halt cannot have every sample judged, `amend` needs the earlier program, or `--unchecked audits`. The order and the report each have a new field.

**What the fix broke.** A test that tried to break it found two faults in the lone node's sample.

- It took the room of the job's only checkpoint, one tile for each restart, so the job could neither finish nor suspend. Now, if a job has only ever had one node and a checkpoint finds no room,
  with no older one to delete, the samples go, with a warning. That costs the second opinion which they were kept for, even if the disk was full only for a moment.
  Test: `test_a_lone_nodes_specimens_give_way_to_its_checkpoint`.
- It was of the first superstep, often a long set-up. Those who resumed the job had seen only short ones, took the judge's kernel for one that hangs, and put healthy nodes out as sick.
  Now a lone node takes a fresh sample if its kernel was long, and over twice as long as a whole superstep now is. Test: `test_a_lone_nodes_long_first_superstep_gets_nobody_blamed`.

Both came back in narrower forms, and were mended again.

- In a job that had had nodes of two names, samples still held their room. Now they are judged at once, and the checkpoint waits up to 10 s for that. Test: `test_so_do_those_of_a_job_that_has_had_two_nodes`.
- A sample's kernel could still outlast the timeout of its judges, if the job had stopped straight after its set-up. Now a sample says how long it took, and its judge is given four times that.
  A judge that really hangs is found that much later. Test: `test_nor_if_it_was_suspended_straight_after_that`.

**Still open.** A sample that no other node can judge keeps its room, since it may be the only proof of a wrong answer: that of a node which was left alone, or of nodes with no memory to judge. Delete `JOB/audits` if you trust them.
`test_so_does_that_of_a_node_that_was_left_alone` is expected to fail.
