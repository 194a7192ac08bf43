# A node that computes wrongly for good still gives a wrong answer, if no audit meets its fault

**How it showed.** In each case below, a node was wrong until it left or the job ended. No difference was seen, and the job finished with a wrong digest.

**Cause.** Audits are samples: one superstep of one tile of each node, now and then.

**Still open.** A kernel is any function, so only another run of the same kernel can show it wrong. Whoever repeats a share p of all kernels misses a fault that strikes k of them
with probability (1 - p)^k. So the first two have no fix short of [computing everything twice](passing-fault-that-nothing-is-compared-with.md), on a second machine.

- The job runs on one machine to its end, and that is wrong from the start. It errs in the same way each time.
- The node is wrong only on some tiles, or in some phases. Audits go round every tile in every phase, but a job may end first. One sweep of all tiles would cost a superstep and a save, and
  would not close this either: a processor knows no tiles, so such a fault goes by the values, and need not show in that superstep.
- The node turns wrong after one audit, and before the next it goes with no chance to [check itself](a-wrong-node-went-without-an-audit.md): it dies, crashes, is cut off, throws in every kernel,
  or is let go by a deadline's last resort. Its results are in a save. [The replay is compared](replay-was-not-compared.md), but only if the job had passed the save,
  and a reduction had carried the error into the globals. If all nodes are lost, [it must have passed it before the checkpoint was published](a-resume-was-not-compared.md).
- The node has no time to check itself: its kernel takes over 30 s, or would not end 3 s before a deadline. Or it can reach neither a judge nor the disk.
- The node has no memory for one more tile, in a job without saves that was resumed from a checkpoint. A node with too little memory to keep its sample cannot check itself either.
- A job that has had only one node is amended, and its earlier program can no longer run, since an input has changed, say. To refuse that would hinder every such amendment,
  in a job that could as well have finished with no second opinion.
- `amend` is given on the very machine that is wrong, as is usual for a job of one node. It agrees with its own sample, and deletes it. So amend on another machine if you can.
  A fix would keep the sample, and the earlier program, for the next machine; there was no time to try that. Found by a tester of the fix.
- A job that has had only one node [deletes its samples](a-wrong-node-went-without-an-audit.md), with a warning, when its checkpoint finds no room.

**What was tried** for the third: each node renews its sample with every save, and puts it on disk every 10 s. That catches a node which has been wrong for that long, and no other.
But it costs every job copies and writes, and failed the tests of release estimates and of the barrier's cost. Renewing only with checkpoints failed those of a disk with little room.
Not tried: each node reports the hash of one tile in the superstep after a save, for the replay to be compared with, and the history keeps those hashes.

**Test.** These are expected to fail: the three of `AuditsExpectedToFail` and `Dispute.AWrongNodeThatIsPutOutForTheFaultThatHaltsTheJobIsCaught`, in `tests/scripted/disputes_test.cpp`, and
`test_a_node_that_is_wrong_on_one_tile_gives_no_wrong_answer` and `test_amend_on_a_wrong_machine_does_not_clear_its_own_specimen`.
