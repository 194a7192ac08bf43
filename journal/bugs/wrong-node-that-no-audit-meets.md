# A node that computes wrongly for good still gives a wrong answer, if no audit meets its fault

**How it showed.** In each case below, a node was wrong until it left or the job ended. No difference was seen, and the job finished with a wrong digest.

**Cause.** Audits are samples: one superstep of one tile of each node, now and then.

**Still open.** A kernel is any function, so only another machine's run of the same kernel can show it wrong. Whoever repeats a share p of all kernels misses a fault that strikes k of them
with probability (1 - p)^k. So the first three have no whole fix short of [computing everything twice](passing-fault-that-nothing-is-compared-with.md).

- The job runs on one node throughout. There is no other machine, and this one errs in the same way each time. If others then resume it, they could judge a sample of its work, but it leaves none.
- The node is wrong only on some tiles, or in some phases. Audits go round every tile in every phase, but a job may end first. One sweep of all tiles would cost a superstep and a save, and
  would not close this either: a processor knows no tiles, so such a fault goes by the values, and need not show in that superstep.
- The node turns wrong after one audit, and is lost before the next, with its results in a save. [The replay is compared](replay-was-not-compared.md), but that needs a reduction since the save, and a node
  that remembers it. A node that errs only just before the save that it dies after leaves nothing to compare.
- The node turns wrong after one audit, and is put out for a kernel that throws, just before that fault stops the job. Its save is then taken for a good one.
- The node turns wrong after one audit, and leaves by [the shortcut](shortcut-let-wrong-nodes-through.md), with all its tiles computed before they were copied and no time for another superstep.
- No audit is owed by a node that can reach neither its judge nor the disk, or that has no memory for one more tile in a job without saves.
- A halt only has each node check itself, and not even that within 20 s of a deadline. That misses a node which was wrong from the start, if the halt comes before the first audit.

One rule was tried for all but the first two: each node renews its sample with every save, and puts it on disk every 10 s and however it goes. That caught the wrong node in seven scripted scenes.
But it failed eight other tests, among them those of release estimates, of the barrier's cost and of a halt's checkpoint, and so is not in. It is still the way to go.

**Test.** These are expected to fail, and only with a wrong digest: the three of `AuditsExpectedToFail` in `tests/scripted/disputes_test.cpp`, and
the two in `tests/e2e/test_audits.py`. So is `Dispute.AWrongNodeThatIsPutOutForTheFaultThatHaltsTheJobIsCaught`.
