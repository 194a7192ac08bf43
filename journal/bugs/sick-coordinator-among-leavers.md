# A coordinator with a failing disk holds a suspension if all other nodes are leaving

**How it showed.** The coordinator's writes failed, and every other node was asked back. The job decided to suspend, and stood for 90 s. Two healthy nodes joined meanwhile, yet it suspended as not fitting.

**Cause.** Only a coordinator publishes a checkpoint, and this one handed its role neither to a leaver nor to a newcomer. A suspension, once decided, is not taken back.

**Still open.** It was found too late to try a fix. It would be to let any node that can write take the role. Nothing is lost, and the job can be resumed.

**Test.** `OpenBugs.ACoordinatorThatCannotWriteHoldsUpNoSuspension`, which is expected to fail.
