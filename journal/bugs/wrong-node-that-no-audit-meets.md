# A node that computes wrongly for good still gives a wrong answer, if no audit meets its fault

**How it showed.** In each case below, a node was wrong until it left or the job ended. No difference was seen, and the job finished with a wrong digest.

**Cause.** Audits are samples: one superstep of one tile of each node, now and then.

**What remains.** A kernel is any function, so only another run of the same kernel can show it wrong. Whoever repeats a share p of all kernels misses a fault that strikes k of them
with probability (1 - p)^k. So the first two have no fix short of [computing everything twice](passing-fault-that-nothing-is-compared-with.md), on a second machine.

- The job runs on one machine to its end, and that is wrong from the start. It errs in the same way each time.
- The node is wrong only on some tiles, or in some phases. Audits go round every tile in every phase, but a job may end first. One sweep of all tiles would cost a superstep and a save, and
  would not close this either: a processor knows no tiles, so such a fault goes by the values, and need not show in that superstep.
- The node turns wrong after one audit, and before the next it goes with no chance to [check itself](a-wrong-node-went-without-an-audit.md). Its results are in a save.
  [Its fingerprints](a-node-turned-wrong-and-died.md) show that, unless it goes before one kernel has ended after that save, which is likely if saves are few kernels apart; or unless the job halts before the replay.
  A phase with reductions has no fingerprints. There [the globals are compared](replay-was-not-compared.md), so its superstep must have ended, and a reduction must show the error.
  If all nodes are lost, it has checked itself with the checkpoint, unless they die within about a superstep of that, its kernels take over 0.2 s, its tiles have over 64 MiB, or a node was leaving. Then [only the globals are compared](a-resume-was-not-compared.md).
- The node has no time to check itself: its kernel takes over 30 s, or would not end 3 s before a deadline. Or it can reach neither a judge nor the disk.
- The node has no memory for one more tile, in a job without saves that was resumed from a checkpoint. A node with too little memory to keep its sample cannot check itself either.
- A job that has had only one host [is amended](amend-cleared-its-own-machine.md) with other kernels, and then has no superstep left; or the new kernels do not show that machine's fault;
  or it is amended on another machine, where the earlier program can no longer run.
- A job that has had only one host [deletes its samples](a-wrong-node-went-without-an-audit.md), with a warning, when its checkpoint finds no room.

**What was tried** for the third, before fingerprints: each node renews its sample with every save, and puts it on disk every 10 s. That costs every job copies and writes, and failed the tests of release estimates and
of the barrier's cost. Fingerprints of every phase worked on real processes, but their messages shifted the simulator's timing, so that a test met [a rare miss of a release's estimate](a-late-commit-missed-its-boundary.md), and another missed its pace by one superstep. The first has been mended since, too late to try again.
To close what is left, a save would have to wait for a kernel of the next superstep, and so could not be made while the job stands still.

**Test.** Those of `MissedErrors`, and `Dispute.AJobWhoseKernelsThrowStopsAndSaysWhy...`, in `tests/scripted/disputes_test.cpp`; and `test_a_second_run_shows_a_processors_error_that_no_audit_met`.

**Closed as a limit:** [line 1 of the contract](../../docs/limits.md#1-the-processor-computes-correctly). One rule could close the third case: trust a saved state only once every node that computed it has passed a later audit. But a dead node passes none, so every crash would go back behind the last reported save, unless each save waited for an audit. That was not built, and would leave the first two cases.
