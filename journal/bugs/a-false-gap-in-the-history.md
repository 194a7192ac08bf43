# A warning said that the history lacked supersteps which it had

**How it showed.** In about one round in twenty of the check of the promises: "the history lacks `step` events from superstep 391 to 442". All of them were there.

**Cause.** The job had rolled back to a save, and then went on from a checkpoint that lay further ahead. The count of how far the history has come followed a rollback only backwards, so the next superstep looked like a leap.

**Fix.** The count follows any rollback, as far as the history has supersteps.

**Test.** `MuchOutput.ACheckpointAheadOfAReplayLeavesNoGap`. `SuperstepsThatAreLostWithAllNodesAreNamed` shows that a true gap is still named.
